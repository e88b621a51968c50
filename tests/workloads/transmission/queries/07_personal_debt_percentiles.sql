-- Percentiles of a person's total debt, by region.
WITH debts AS (
    SELECT borrower_id, SUM(outstanding) AS debt
    FROM credit_positions
    WHERE month_end = DATE '2026-12-31'
    GROUP BY borrower_id
)
SELECT b.region_code, COUNT(*) AS persons,
       PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY d.debt) AS median_debt,
       PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY d.debt) AS p90_debt,
       PERCENTILE_DISC(0.99) WITHIN GROUP (ORDER BY d.debt) AS p99_debt
FROM debts d
JOIN borrowers b ON b.borrower_id = d.borrower_id
WHERE b.borrower_type = 'person' AND d.debt > 0
GROUP BY b.region_code
ORDER BY b.region_code;
