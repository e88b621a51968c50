-- Cost of three more percentage points on mortgages that reprice in 2027, by income band.
WITH repricing AS (
    SELECT s.person_id, SUM(s.balance) * 0.03 AS extra_interest
      FROM loan_snapshots s
      JOIN mortgages m ON m.bank_id = s.bank_id AND m.loan_id = s.loan_id
     WHERE s.period_end = DATE '2026-12-31'
       AND (m.rate_reset_date IS NULL OR m.rate_reset_date < DATE '2028-01-01')
     GROUP BY s.person_id
)
SELECT LEAST(CAST(FLOOR(t.gross_income / 20000) AS INTEGER), 6) * 20000 AS income_from, COUNT(*) AS borrower_count,
       SUM(r.extra_interest) AS total_extra_interest, AVG(r.extra_interest / NULLIF(t.gross_income, 0)) AS average_income_share,
       COUNT(CASE WHEN r.extra_interest > 0.1 * t.gross_income THEN 1 END) AS vulnerable_count
  FROM repricing r
  JOIN tax_returns t ON t.person_id = r.person_id
 WHERE t.tax_year = 2025
 GROUP BY 1
 ORDER BY 1;
