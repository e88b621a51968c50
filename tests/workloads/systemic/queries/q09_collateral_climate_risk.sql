-- Energy efficiency and valuation age of collateral in regions at risk of flooding.
SELECT g.region_name, g.flood_risk, c.property_type, count(*) AS property_count,
    sum(c.market_value) AS collateral_value,
    sum(CASE WHEN c.energy_label IN ('F', 'G') THEN c.market_value ELSE 0 END) AS inefficient_value,
    count(*) - count(c.energy_label) AS uncertified_count,
    count(*) FILTER (WHERE c.valued_on < DATE '2026-12-31' - INTERVAL 3 YEAR) AS stale_valuation_count
FROM collateral c, regions g
WHERE g.region_code = c.region_code AND g.flood_risk <> 'low'
GROUP BY g.region_name, g.flood_risk, c.property_type
ORDER BY g.region_name, c.property_type;
