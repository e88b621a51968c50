-- Tier 1 ratio after each scenario's losses on performing loans.
WITH sector_exposure AS (
    SELECT b.bank_id, r.sector_code, sum(b.outstanding) AS exposure
    FROM loan_balances b
    JOIN register r USING (counterparty_id)
    WHERE b.month_end = DATE '2026-12-31' AND b.stage < 3
    GROUP BY b.bank_id, r.sector_code
)
SELECT s.scenario, e.bank_id, sum(e.exposure * s.loss_rate) AS credit_loss,
    k.tier1_capital / k.risk_weighted_assets AS initial_ratio,
    (k.tier1_capital - sum(e.exposure * s.loss_rate)) / k.risk_weighted_assets AS stressed_ratio
FROM sector_exposure e
JOIN stress_scenarios s ON s.sector_code = e.sector_code
JOIN banks k ON k.bank_id = e.bank_id
GROUP BY s.scenario, e.bank_id, k.tier1_capital, k.risk_weighted_assets
ORDER BY s.scenario, e.bank_id;
