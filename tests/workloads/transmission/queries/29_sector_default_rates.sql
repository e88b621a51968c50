-- For every bank: the share of companies, performing at all banks at the end of 2025, that defaulted at any bank in 2026.
WITH histories AS (
    SELECT borrower_id,
           MAX(CASE WHEN month_end = DATE '2025-12-31' THEN ifrs_stage END) AS opening_stage,
           MAX(CASE WHEN month_end > DATE '2025-12-31' AND ifrs_stage = 3 THEN 1 ELSE 0 END) AS has_defaulted
    FROM credit_positions
    GROUP BY borrower_id
)
SELECT s.sector_name, COUNT(*) AS companies, ROUND(100.0 * SUM(h.has_defaulted) / COUNT(*), 2) AS default_pct
FROM histories h
JOIN borrowers b ON b.borrower_id = h.borrower_id
JOIN sectors s ON s.sector_code = b.sector_code
WHERE h.opening_stage < 3
GROUP BY s.sector_name
HAVING COUNT(*) >= 10
ORDER BY s.sector_name;
