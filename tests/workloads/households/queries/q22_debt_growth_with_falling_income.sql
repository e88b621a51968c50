-- The 50 largest debt increases of 2026 among persons whose taxed income fell by over 10%.
WITH growth AS (
    SELECT person_id, sum(CASE WHEN period_end = DATE '2026-12-31' THEN balance ELSE -balance END) AS debt_increase
    FROM loan_snapshots
    WHERE period_end IN (DATE '2025-12-31', DATE '2026-12-31')
    GROUP BY person_id
)
SELECT p.person_id, p.full_name, g.debt_increase, later.gross_income / earlier.gross_income - 1 AS income_change
FROM growth g
JOIN persons p ON p.person_id = g.person_id
JOIN tax_returns earlier ON earlier.person_id = g.person_id AND earlier.tax_year = 2024
JOIN tax_returns later ON later.person_id = g.person_id AND later.tax_year = 2025
WHERE g.debt_increase > 0 AND later.gross_income < 0.9 * earlier.gross_income
ORDER BY g.debt_increase DESC, p.person_id
LIMIT 50;
