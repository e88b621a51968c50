-- Persons by the ratio of their total debt to the highest income that a bank has documented.
WITH debts AS (
    SELECT borrower_id, SUM(outstanding) AS debt,
           SUM(CASE WHEN rate_type = 'floating' THEN outstanding ELSE 0 END) AS floating_debt
    FROM credit_positions
    WHERE month_end = DATE '2026-12-31'
    GROUP BY borrower_id
), incomes AS (
    SELECT borrower_id, MAX(annual_income) AS income
    FROM borrower_ratings
    WHERE annual_income > 0
    GROUP BY borrower_id
)
SELECT CASE WHEN d.debt / i.income < 1 THEN '1: below 1'
            WHEN d.debt / i.income < 3 THEN '2: 1 to 3'
            WHEN d.debt / i.income < 5 THEN '3: 3 to 5'
            ELSE '4: 5 or more' END AS debt_to_income,
       COUNT(*) AS persons, SUM(d.debt) AS total_debt, ROUND(100 * SUM(d.floating_debt) / SUM(d.debt), 2) AS floating_pct
FROM debts d
JOIN incomes i ON i.borrower_id = d.borrower_id
GROUP BY 1
ORDER BY 1;
