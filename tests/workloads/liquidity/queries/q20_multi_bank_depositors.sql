-- Depositors by number of banks, and the share that they keep at their main bank.
with relationships as (
  select customer_id, bank_id, sum(balance) as amount
  from deposit_balances where balance_date = date '2026-12-31' group by all
), customers as (
  select customer_id, count(*) as bank_count, sum(amount) as total, max(amount) as main_bank_amount
  from relationships group by all having sum(amount) > 0
)
select s.is_financial, bank_count, count(*) as depositor_count, sum(total) as deposits,
       avg(main_bank_amount / total) as average_main_bank_share
from customers
join counterparties c on c.counterparty_id = customer_id
join sectors s using (sector_code)
group by all
order by s.is_financial, bank_count;
