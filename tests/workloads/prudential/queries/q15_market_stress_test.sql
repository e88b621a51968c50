-- CET1 ratio after revaluing own securities and derivatives in each scenario.
WITH positions AS (
    SELECT h.bank_id, s.risk_factor, h.market_value AS amount
    FROM holdings h
    JOIN securities s ON s.isin = h.isin
    WHERE h.as_of = DATE '2026-12-31' AND h.portfolio <> 'custody'
    UNION ALL
    SELECT bank_id, risk_factor, CASE side WHEN 'long' THEN notional ELSE -notional END
    FROM derivatives
), results AS (
    SELECT k.scenario, p.bank_id, sum(p.amount * k.price_change) AS profit
    FROM positions p
    JOIN scenario_shocks k ON k.risk_factor = p.risk_factor
    GROUP BY k.scenario, p.bank_id
)
SELECT s.scenario, s.bank_id, s.profit,
    round(100 * (r.cet1_capital + s.profit) / r.risk_exposure_amount, 2) AS stressed_cet1_pct,
    r.cet1_capital + s.profit < 0.07 * r.risk_exposure_amount AS is_below_requirement
FROM results s
JOIN capital_returns r ON r.bank_id = s.bank_id AND r.as_of = DATE '2026-12-31'
ORDER BY s.scenario, s.bank_id;
