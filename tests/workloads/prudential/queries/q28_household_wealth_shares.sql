-- Share of households' deposits and securities held by the top 1%, next 9%, next 40% and the rest.
with assets as (
    select client_code, balance * euro_rate as amount, 0 as securities_amount
    from deposits join fx_rates using (currency, as_of)
    where as_of = date '2026-12-31'
    union all
    select client_code, market_value, market_value
    from holdings
    where as_of = date '2026-12-31' and client_code is not null
), households as (
    select sum(amount) as wealth, sum(securities_amount) as invested,
        cume_dist() over (order by sum(amount)) as percentile
    from assets
    join entities on entity_code = client_code
    where sector = 'household'
    group by client_code
)
select case when percentile > 0.99 then '1: top 1%' when percentile > 0.9 then '2: next 9%'
            when percentile > 0.5 then '3: next 40%' else '4: bottom 50%' end as wealth_group,
    count(*) as household_count, min(wealth) as threshold,
    round(sum(wealth) / sum(sum(wealth)) over (), 4) as wealth_share,
    round(sum(invested) / sum(wealth), 4) as securities_share
from households
group by wealth_group
order by wealth_group;
