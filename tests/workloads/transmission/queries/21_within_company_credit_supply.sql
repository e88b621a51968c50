-- Credit supply net of demand: each bank's growth in commitments to companies with several lenders,
-- compared with the growth of the same companies' commitments at their other banks.
WITH relationships AS (
    SELECT bank_id, borrower_id,
           SUM(CASE WHEN month_end = DATE '2025-12-31' THEN outstanding + undrawn ELSE 0 END) AS opening_amount,
           SUM(CASE WHEN month_end = DATE '2026-12-31' THEN outstanding + undrawn ELSE 0 END) AS closing_amount
    FROM credit_positions
    WHERE month_end IN (DATE '2025-12-31', DATE '2026-12-31')
      AND product IN ('commercial_mortgage', 'term_loan', 'credit_line')
    GROUP BY bank_id, borrower_id
), companies AS (
    SELECT borrower_id, SUM(opening_amount) AS opening_total, SUM(closing_amount) AS closing_total
    FROM relationships
    WHERE opening_amount > 0
    GROUP BY borrower_id
    HAVING COUNT(*) >= 2
)
SELECT r.bank_id, COUNT(*) AS company_count,
       ROUND(100 * (SUM(r.closing_amount) / SUM(r.opening_amount) - 1), 2) AS own_growth_pct,
       ROUND(100 * (SUM(c.closing_total - r.closing_amount) / SUM(c.opening_total - r.opening_amount) - 1), 2) AS other_growth_pct
FROM relationships r
JOIN companies c ON c.borrower_id = r.borrower_id
WHERE r.opening_amount > 0
GROUP BY r.bank_id
ORDER BY r.bank_id;
