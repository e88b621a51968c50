-- Mortgage credit above the stressed value of its property, by scenario, energy label and flood risk.
SELECT s.scenario, COALESCE(h.energy_label, 'none') AS label, h.is_in_flood_zone,
       COUNT(*) AS mortgages, SUM(p.outstanding) AS total_outstanding,
       SUM(GREATEST(0, p.outstanding - h.market_value * (1 - s.property_price_decline))) AS collateral_shortfall
FROM credit_positions p
JOIN properties h ON h.bank_id = p.bank_id AND h.contract_id = p.contract_id
CROSS JOIN scenarios s
WHERE p.month_end = DATE '2026-12-31'
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
