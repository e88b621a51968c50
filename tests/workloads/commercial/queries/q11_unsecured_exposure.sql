-- Loans not covered by collateral after haircuts or by guarantees.
WITH pledged AS (
    SELECT bank_id, facility_id, sum(appraised_value * (1 - haircut)) AS eligible_value
    FROM collateral JOIN collateral_types USING (collateral_type)
    GROUP BY bank_id, facility_id
)
SELECT bank_id, stage, sum(drawn) AS loans, sum(least(drawn, coalesce(eligible_value, 0))) AS collateralized,
    sum(greatest(drawn - coalesce(eligible_value, 0) - coalesce(guaranteed_amount, 0), 0)) AS unsecured
FROM exposures
LEFT JOIN pledged USING (bank_id, facility_id)
LEFT JOIN guarantees USING (bank_id, facility_id)
WHERE month_end = DATE '2026-12-31'
GROUP BY bank_id, stage
ORDER BY bank_id, stage;
