-- Funds and insurers with several dealers, ranked by gross notional relative to total assets.
SELECT e.entity_code, e.legal_name, e.country_code,
       COUNT(DISTINCT d.bank_id) AS dealer_count,
       SUM(d.notional) AS gross_notional,
       SUM(CASE WHEN d.side = 'short' THEN d.notional ELSE -d.notional END) AS client_net_long,
       ROUND(SUM(d.notional) / e.total_assets, 4) AS leverage
FROM derivatives d
JOIN entities e ON e.entity_code = d.client_code
WHERE e.sector IN ('fund', 'insurer') AND e.total_assets > 0
GROUP BY e.entity_code, e.legal_name, e.country_code, e.total_assets
HAVING COUNT(DISTINCT d.bank_id) >= 2
ORDER BY leverage DESC, e.entity_code
LIMIT 100;
