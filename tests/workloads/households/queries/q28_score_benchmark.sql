-- Agreement between two banks' scores of their common customers.
select a.bank_id as first_bank_id, b.bank_id as second_bank_id, count(*) as customer_count,
       avg(a.score - b.score) as mean_difference, stddev_samp(a.score - b.score) as difference_deviation,
       corr(a.score, b.score) as correlation, regr_slope(b.score, a.score) as slope
from credit_scores a
join credit_scores b on a.person_id = b.person_id and a.score_date = b.score_date and a.bank_id < b.bank_id
where a.score_date = date '2026-12-31'
group by 1, 2
having count(*) >= 10
order by 1, 2;
