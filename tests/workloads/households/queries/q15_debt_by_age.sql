-- Product mix of each ten-year age band.
select (2026 - p.birth_year) // 10 * 10 as age_band, l.product,
       count(distinct p.person_id) as borrower_count, sum(s.balance) as debt,
       sum(s.balance) / sum(sum(s.balance)) over (partition by (2026 - p.birth_year) // 10 * 10) as share_of_band
from loan_snapshots s
join loans l on l.bank_id = s.bank_id and l.loan_id = s.loan_id
join persons p on p.person_id = l.person_id
where s.period_end = date '2026-12-31'
group by 1, 2
order by 1, 2;
