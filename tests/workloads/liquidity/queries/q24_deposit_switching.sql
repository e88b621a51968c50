-- Customers who cut deposits at one bank by 20% in the second half-year and increased them at another.
with changes as (
  select bank_id, customer_id,
         sum(case when balance_date = date '2026-06-30' then balance else 0 end) as june,
         sum(case when balance_date = date '2026-12-31' then balance else 0 end) as december
  from deposit_balances
  where balance_date in (date '2026-06-30', date '2026-12-31')
  group by bank_id, customer_id
)
select a.bank_id, count(*) as customer_count, sum(a.june - a.december) as deposits_lost
from changes a
where a.december < 0.8 * a.june
  and exists (select 1 from changes b
              where b.customer_id = a.customer_id and b.bank_id <> a.bank_id and b.december > b.june)
group by a.bank_id
order by a.bank_id;
