-- The 50 companies without a transition plan with the most financed emissions:
-- their emissions times the fraction of their assets that bank credit finances.
SELECT e.borrower_id, SUM(p.outstanding) AS debt,
       ROUND(e.co2_tonnes * LEAST(1, SUM(p.outstanding) / e.total_assets), 1) AS financed_tonnes
FROM company_emissions e
JOIN credit_positions p ON p.borrower_id = e.borrower_id
WHERE p.month_end = DATE '2026-12-31' AND NOT e.has_transition_plan AND e.total_assets > 0
GROUP BY e.borrower_id, e.co2_tonnes, e.total_assets
ORDER BY financed_tonnes DESC, e.borrower_id
LIMIT 50;
