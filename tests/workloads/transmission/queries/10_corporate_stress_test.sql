-- Expected loss on performing company credit and the resulting Tier 1 ratio, by scenario and bank.
-- The loss given default is 45%, and half of the undrawn amount is drawn at default.
WITH losses AS (
    SELECT x.scenario, p.bank_id,
           0.45 * SUM((p.outstanding + 0.5 * p.undrawn) * LEAST(1, r.default_probability * x.pd_multiplier)) AS expected_loss
    FROM credit_positions p
    JOIN borrower_ratings r ON r.bank_id = p.bank_id AND r.borrower_id = p.borrower_id
    JOIN borrowers b ON b.borrower_id = p.borrower_id
    JOIN sector_shocks x ON x.sector_code = b.sector_code
    WHERE p.month_end = DATE '2026-12-31' AND p.ifrs_stage < 3
    GROUP BY x.scenario, p.bank_id
)
SELECT l.scenario, l.bank_id, ROUND(l.expected_loss, 2) AS expected_loss,
       ROUND(100 * s.tier1_capital / s.risk_weighted_assets, 2) AS tier1_pct,
       ROUND(100 * (s.tier1_capital - l.expected_loss) / s.risk_weighted_assets, 2) AS stressed_tier1_pct
FROM losses l
JOIN balance_sheets s ON s.bank_id = l.bank_id
WHERE s.month_end = DATE '2026-12-31'
ORDER BY l.scenario, l.bank_id;
