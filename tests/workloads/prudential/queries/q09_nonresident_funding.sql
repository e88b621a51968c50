-- Deposits of non-residents by country, with subtotals by country group and a grand total.
SELECT c.country_group, c.country_name,
       COUNT(DISTINCT d.client_code) AS depositor_count,
       SUM(d.balance * x.euro_rate) AS funding
FROM deposits d, entities e, countries c, fx_rates x
WHERE d.client_code = e.entity_code
  AND e.country_code = c.country_code
  AND x.currency = d.currency AND x.as_of = d.as_of
  AND d.as_of = (SELECT MAX(as_of) FROM fx_rates)
  AND c.country_group <> 'domestic'
GROUP BY ROLLUP (c.country_group, c.country_name)
ORDER BY c.country_group NULLS LAST, c.country_name NULLS LAST;
