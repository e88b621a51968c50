-- Monthly credit to each carbon-intensive sector and to the other sectors together, with its share and rate.
SELECT p.month_end, CASE WHEN s.is_carbon_intensive THEN s.sector_name ELSE 'Other sectors' END AS sector,
       SUM(p.outstanding) AS total_outstanding,
       ROUND(100 * SUM(p.outstanding) / SUM(SUM(p.outstanding)) OVER (PARTITION BY p.month_end), 2) AS share_pct,
       ROUND(SUM(p.outstanding * p.interest_rate) / NULLIF(SUM(p.outstanding), 0), 3) AS average_rate
FROM credit_positions p
JOIN borrowers b ON b.borrower_id = p.borrower_id
JOIN sectors s ON s.sector_code = b.sector_code
GROUP BY 1, 2
ORDER BY 1, 2;
