-- Monthly credit growth by company size.
SELECT coalesce(c.size_class, 'unregistered') AS segment, e.month_end, sum(e.drawn) AS loans,
    sum(e.drawn) / lag(sum(e.drawn)) OVER (PARTITION BY c.size_class ORDER BY e.month_end) - 1 AS monthly_growth
FROM exposures e LEFT JOIN companies c USING (company_id)
GROUP BY c.size_class, e.month_end
ORDER BY segment, e.month_end;
