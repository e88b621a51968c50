-- Volatility of the monthly growth of customers' consolidated deposits in 2026, and its relation to size.
with monthly as (
  select customer_id, balance_date, sum(balance) as deposits
  from deposit_balances where balance_date >= date '2025-12-31' group by all
), changes as (
  select *, deposits / nullif(lag(deposits) over (partition by customer_id order by balance_date), 0) - 1 as growth
  from monthly
)
select c.sector_code, count(*) as observation_count, avg(growth) as mean_growth, stddev_samp(growth) as volatility,
       corr(abs(growth), ln(deposits)) as size_correlation,
       count(*) filter (where growth < -0.3) as large_decline_count
from changes join counterparties c on c.counterparty_id = customer_id
where growth is not null and deposits > 0
group by all
order by c.sector_code;
