-- The 100 companies with the largest commitments across all banks.
SELECT p.borrower_id, s.sector_name, SUM(p.outstanding + p.undrawn) AS commitments,
       COUNT(DISTINCT p.bank_id) AS bank_count, MAX(p.ifrs_stage) AS worst_stage
FROM credit_positions p
JOIN borrowers b ON b.borrower_id = p.borrower_id
JOIN sectors s ON s.sector_code = b.sector_code
WHERE p.month_end = DATE '2026-12-31' AND b.borrower_type = 'company'
GROUP BY p.borrower_id, s.sector_name
ORDER BY commitments DESC, p.borrower_id
LIMIT 100;
