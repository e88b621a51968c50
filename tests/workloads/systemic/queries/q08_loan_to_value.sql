-- Current loan-to-value distribution of secured lending.
with pledged as (
    select bank_id, loan_id, sum(market_value) as property_value from collateral group by all
)
select bank_id,
    case when outstanding <= 0.6 * property_value then '1: up to 60%'
         when outstanding <= 0.8 * property_value then '2: 60-80%'
         when outstanding <= property_value then '3: 80-100%'
         else '4: above 100%' end as ltv_bucket,
    count(*) as loan_count, sum(outstanding) as exposure,
    sum(greatest(outstanding - 0.7 * property_value, 0)) as shortfall_after_30_percent_decline
from loan_balances
join pledged using (bank_id, loan_id)
where month_end = '2026-12-31'
group by all
order by bank_id, ltv_bucket;
