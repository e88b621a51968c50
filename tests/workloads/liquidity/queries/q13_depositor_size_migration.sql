-- Migration between consolidated size classes in 2026: 0 none, 1 to 100,000, 2 to one million, 3 above.
select case when opening is null then 0 when opening <= 100000 then 1 when opening <= 1000000 then 2 else 3 end as class_2025,
       case when closing is null then 0 when closing <= 100000 then 1 when closing <= 1000000 then 2 else 3 end as class_2026,
       count(*) as depositor_count, sum(coalesce(closing, 0) - coalesce(opening, 0)) as net_change
from (select customer_id,
             sum(balance) filter (where balance_date = '2025-12-31') as opening,
             sum(balance) filter (where balance_date = '2026-12-31') as closing
      from deposit_balances
      where balance_date in ('2025-12-31', '2026-12-31')
      group by customer_id) t
group by 1, 2
order by 1, 2;
