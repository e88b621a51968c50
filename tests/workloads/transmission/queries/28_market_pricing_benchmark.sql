-- For every bank: market rates of the last quarter's new contracts, by product and risk class.
-- Cells with fewer than three banks are suppressed.
SELECT p.product,
       CASE WHEN r.default_probability < 0.005 THEN '1: low' WHEN r.default_probability < 0.025 THEN '2: medium' ELSE '3: high' END AS risk_class,
       COUNT(*) AS contracts, SUM(p.outstanding) AS volume,
       ROUND(SUM(p.outstanding * p.interest_rate) / NULLIF(SUM(p.outstanding), 0), 3) AS average_rate
FROM credit_positions p
JOIN borrower_ratings r ON r.bank_id = p.bank_id AND r.borrower_id = p.borrower_id
WHERE p.month_end = DATE '2026-12-31' AND p.start_date >= DATE '2026-10-01'
GROUP BY 1, 2
HAVING COUNT(DISTINCT p.bank_id) >= 3
ORDER BY 1, 2;
