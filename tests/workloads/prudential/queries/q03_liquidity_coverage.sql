-- Simplified liquidity coverage ratio at each quarter-end of 2026, and its quarterly change.
select r.bank_id, r.as_of, r.liquid_assets, o.outflows,
    round(100 * r.liquid_assets / o.outflows, 1) as lcr_pct,
    round(100 * (r.liquid_assets / o.outflows - lag(r.liquid_assets / o.outflows)
        over (partition by r.bank_id order by r.as_of)), 1) as change_pp
from capital_returns r
join (
    select bank_id, as_of, sum(balance * euro_rate * outflow_rate) as outflows
    from deposits
    join fx_rates using (currency, as_of)
    join deposit_types using (deposit_type)
    group by bank_id, as_of
) o on o.bank_id = r.bank_id and o.as_of = r.as_of
order by r.bank_id, r.as_of;
