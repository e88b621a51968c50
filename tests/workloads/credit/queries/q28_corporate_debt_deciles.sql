-- Firms in deciles of total bank debt: cumulative share of debt and NPL ratio.
with firms as (
    select e.counterparty_id, sum(e.drawn_amount) as debt,
        sum(case when e.stage = 3 then e.drawn_amount else 0 end) as npl
    from exposures e
    join counterparties c on c.counterparty_id = e.counterparty_id
    where e.month_end = date '2026-12-31' and c.segment in ('micro', 'sme', 'corporate')
    group by e.counterparty_id
), deciles as (
    select *, ntile(10) over (order by debt, counterparty_id) as decile from firms
)
select decile, count(*) as firm_count, min(debt) as minimum_debt, max(debt) as maximum_debt,
    round(sum(sum(debt)) over (order by decile) / (select sum(debt) from firms), 4) as cumulative_share,
    round(sum(npl) / sum(debt), 4) as npl_ratio
from deciles
group by decile
order by decile;
