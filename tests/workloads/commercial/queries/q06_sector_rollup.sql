-- Asset quality by industry and sector, with subtotals.
SELECT s.industry, s.sector_name, GROUPING(s.industry, s.sector_name) AS subtotal_level, SUM(e.drawn) AS loans,
    SUM(e.drawn) FILTER (WHERE e.stage = 2) AS underperforming, SUM(e.drawn) FILTER (WHERE e.stage = 3) AS defaulted,
    SUM(e.allowance) / NULLIF(SUM(e.drawn), 0) AS allowance_ratio
FROM exposures e
INNER JOIN companies c ON e.company_id = c.company_id
INNER JOIN sectors s ON c.sector_code = s.sector_code
WHERE e.month_end = (SELECT MAX(month_end) FROM exposures)
GROUP BY ROLLUP (s.industry, s.sector_name)
ORDER BY s.industry NULLS LAST, s.sector_name NULLS LAST;
