-- Baseline and adverse expected loss on performing loans, at 45% loss given default.
WITH book AS (
    SELECT e.bank_id, e.drawn + 0.4 * e.undrawn AS ead, e.allowance, r.pd, k.risk_weight,
        least(1, r.pd * coalesce(s.stress_multiplier, 2.5)) AS stressed_pd
    FROM exposures e
    JOIN ratings r ON r.bank_id = e.bank_id AND r.company_id = e.company_id AND r.rated_on = e.month_end
    JOIN rating_scale k ON k.grade = r.grade
    LEFT JOIN companies c ON c.company_id = e.company_id
    LEFT JOIN sectors s ON s.sector_code = c.sector_code
    WHERE e.month_end = DATE '2026-12-31' AND e.stage IN (1, 2)
)
SELECT bank_id, sum(ead * risk_weight) AS risk_weighted_assets, 0.45 * sum(ead * pd) AS baseline_loss,
    0.45 * sum(ead * stressed_pd) AS adverse_loss,
    (0.45 * sum(ead * stressed_pd) - sum(allowance)) / tier1_capital AS shortfall_to_capital
FROM book JOIN banks USING (bank_id)
GROUP BY bank_id, tier1_capital
ORDER BY bank_id;
