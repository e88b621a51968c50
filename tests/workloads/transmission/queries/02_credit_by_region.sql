-- Borrowers and their credit at the latest month end, by region and borrower type.
SELECT r.region_name, b.borrower_type, COUNT(DISTINCT p.borrower_id) AS borrower_count,
       SUM(p.outstanding) AS total_outstanding, SUM(p.undrawn) AS total_undrawn
FROM credit_positions p
JOIN borrowers b ON b.borrower_id = p.borrower_id
JOIN regions r ON r.region_code = b.region_code
WHERE p.month_end = DATE '2026-12-31'
GROUP BY r.region_name, b.borrower_type
ORDER BY r.region_name, b.borrower_type;
