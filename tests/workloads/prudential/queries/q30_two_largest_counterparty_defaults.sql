-- Loss if the two bilateral counterparties with the largest stressed exposure default,
-- with a recovery rate of 40%, by scenario and bank.
WITH sensitivities AS (
    SELECT bank_id, client_code, risk_factor, SUM(fair_value) AS current_value,
           SUM(CASE WHEN side = 'long' THEN notional ELSE -notional END) AS net_notional
    FROM derivatives
    WHERE NOT is_cleared
      AND client_code NOT IN (SELECT entity_code FROM entities WHERE sector = 'government')
    GROUP BY bank_id, client_code, risk_factor
), stressed AS (
    SELECT k.scenario, s.bank_id, s.client_code,
           SUM(s.current_value + s.net_notional * k.price_change) AS exposure
    FROM sensitivities s
    JOIN scenario_shocks k ON k.risk_factor = s.risk_factor
    GROUP BY k.scenario, s.bank_id, s.client_code
)
SELECT r.scenario, r.bank_id, 0.6 * SUM(r.exposure) AS loss,
       MAX(CASE WHEN r.exposure_rank = 1 THEN e.legal_name END) AS largest_counterparty,
       MAX(CASE WHEN r.exposure_rank = 2 THEN e.legal_name END) AS second_counterparty
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY scenario, bank_id
                                   ORDER BY exposure DESC, client_code) AS exposure_rank
      FROM stressed
      WHERE exposure > 0) r
JOIN entities e ON e.entity_code = r.client_code
WHERE r.exposure_rank <= 2
GROUP BY r.scenario, r.bank_id
ORDER BY r.scenario, r.bank_id;
