-- Non-performing loans covered by neither provisions nor collateral after haircuts, and the
-- Tier 1 ratio after deducting them.
WITH protection AS (
    SELECT c.bank_id, c.facility_id, sum(c.market_value * (1 - t.haircut)) AS eligible_value
    FROM collateral c
    JOIN collateral_types t ON t.collateral_type = c.collateral_type
    WHERE DATE '2026-12-31' - c.valued_on <= t.revaluation_days
    GROUP BY c.bank_id, c.facility_id
), shortfalls AS (
    SELECT e.bank_id, sum(e.drawn_amount) AS npl,
        sum(greatest(e.drawn_amount - e.provision - coalesce(p.eligible_value, 0), 0)) AS shortfall
    FROM exposures e
    LEFT JOIN protection p ON p.bank_id = e.bank_id AND p.facility_id = e.facility_id
    WHERE e.month_end = DATE '2026-12-31' AND e.stage = 3
    GROUP BY e.bank_id
)
SELECT b.bank_id, s.npl, s.shortfall,
    round(100 * b.tier1_capital / b.risk_weighted_assets, 2) AS tier1_pct,
    round(100 * (b.tier1_capital - s.shortfall) / b.risk_weighted_assets, 2) AS adjusted_tier1_pct
FROM banks b
JOIN shortfalls s ON s.bank_id = b.bank_id
ORDER BY b.bank_id;
