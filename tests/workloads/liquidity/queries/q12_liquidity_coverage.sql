-- Simplified liquidity coverage ratio of each bank under each scenario.
WITH liquid_assets AS (
    SELECT h.bank_id, sum(h.market_value * (1 - a.liquidity_haircut)) AS hqla
    FROM holdings h JOIN securities s USING (isin) JOIN asset_classes a USING (asset_class)
    WHERE NOT h.is_encumbered AND a.hqla_level <> 'none'
    GROUP BY h.bank_id
), positions AS (
    SELECT bank_id, customer_id AS counterparty_id, balance, 0 AS undrawn
    FROM deposit_balances WHERE balance_date = DATE '2026-12-31'
    UNION ALL
    SELECT bank_id, counterparty_id, 0, undrawn FROM exposures WHERE report_date = DATE '2026-12-31'
), outflows AS (
    SELECT p.bank_id, r.scenario, sum(p.balance * r.deposit_runoff + p.undrawn * r.facility_drawdown) AS outflow
    FROM positions p JOIN counterparties c USING (counterparty_id) JOIN runoff_rates r USING (sector_code)
    GROUP BY p.bank_id, r.scenario
)
SELECT o.bank_id, o.scenario, o.outflow, (b.central_bank_reserves + coalesce(l.hqla, 0)) / o.outflow AS coverage_ratio
FROM outflows o
JOIN bank_returns b ON b.bank_id = o.bank_id
LEFT JOIN liquid_assets l ON l.bank_id = o.bank_id
ORDER BY o.bank_id, o.scenario;
