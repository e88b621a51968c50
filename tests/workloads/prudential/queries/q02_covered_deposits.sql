-- Deposits covered by the insurance limit of 100,000 euros per depositor and bank.
WITH depositor AS (
    SELECT d.bank_id, d.client_code, SUM(d.balance * x.euro_rate) AS eligible
    FROM deposits d
    JOIN fx_rates x ON x.currency = d.currency AND x.as_of = d.as_of
    JOIN deposit_types t ON t.deposit_type = d.deposit_type
    JOIN entities e ON e.entity_code = d.client_code
    WHERE d.as_of = DATE '2026-12-31'
      AND t.is_insurable
      AND e.sector NOT IN ('bank', 'fund', 'insurer', 'government')
    GROUP BY d.bank_id, d.client_code
)
SELECT bank_id, COUNT(*) AS depositor_count, SUM(eligible) AS eligible_deposits,
       SUM(LEAST(eligible, 100000)) AS covered_deposits,
       COUNT(CASE WHEN eligible > 100000 THEN 1 END) AS above_limit_count,
       ROUND(0.008 * SUM(LEAST(eligible, 100000)), 2) AS fund_target
FROM depositor
GROUP BY bank_id
ORDER BY bank_id;
