-- Each bank's three days with the lowest cumulative intraday position, measured hourly.
with hourly as (
    select bank_id, settled_at::date as settled_on, hour(settled_at) as settled_hour,
        sum(amount) as net_flow
    from cash_flows
    where peer_bank_id is not null
    group by all
), positions as (
    select *, sum(net_flow) over (partition by bank_id, settled_on order by settled_hour) as net_position
    from hourly
)
select bank_id, settled_on, min(net_position) as lowest_position
from positions
group by bank_id, settled_on
qualify row_number() over (partition by bank_id order by min(net_position), settled_on) <= 3
order by bank_id, lowest_position, settled_on;
