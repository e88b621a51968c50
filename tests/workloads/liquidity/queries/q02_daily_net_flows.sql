-- Daily customer inflows and outflows in December.
select value_date, bank_id,
       sum(case when direction = 'in' then amount else 0 end) as inflow,
       sum(case when direction = 'out' then amount else 0 end) as outflow,
       max(amount) as largest_transfer
from transfers
where value_date between '2026-12-01' and '2026-12-31'
group by 1, 2
order by 1, 2;
