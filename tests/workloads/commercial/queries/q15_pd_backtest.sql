-- Predicted and observed 2026 default rates of customers that were performing at the start of the year.
with first_defaults as (
    select bank_id, company_id, min(defaulted_on) as first_default from default_events group by 1, 2
)
select r.bank_id, s.rating_band, count(*) as obligors, avg(r.pd) as predicted_rate,
    count(d.first_default) / count(*) as observed_rate,
    (count(d.first_default) - sum(r.pd)) / sqrt(sum(r.pd * (1 - r.pd))) as z_score
from ratings r
join rating_scale s on s.grade = r.grade
left join first_defaults d on d.bank_id = r.bank_id and d.company_id = r.company_id
where r.rated_on = '2025-12-31' and (d.first_default is null or d.first_default > r.rated_on)
group by 1, 2
order by 1, 2;
