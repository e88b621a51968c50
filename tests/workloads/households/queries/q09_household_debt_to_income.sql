-- Households by multiple of income owed on loans, cards and overdrafts.
WITH debts AS (
    SELECT person_id, balance FROM loan_snapshots WHERE period_end = DATE '2026-12-31'
    UNION ALL
    SELECT person_id, used_amount FROM revolving_credit WHERE period_end = DATE '2026-12-31'
), household_debt AS (
    SELECT household_id, sum(balance) AS debt FROM debts JOIN persons USING (person_id) GROUP BY household_id
), household_income AS (
    SELECT household_id, sum(gross_income) AS income
    FROM tax_returns JOIN persons USING (person_id) WHERE tax_year = 2025 GROUP BY household_id
)
SELECT CASE WHEN income IS NULL THEN 'unknown' WHEN debt / income < 1 THEN '0 to 1'
            WHEN debt / income < 3 THEN '1 to 3' WHEN debt / income < 4.5 THEN '3 to 4.5'
            ELSE '4.5 and above' END AS debt_to_income,
    count(*) AS household_count, sum(debt) AS total_debt,
    sum(debt) / (SELECT sum(debt) FROM household_debt) AS debt_share
FROM household_debt LEFT JOIN household_income USING (household_id)
GROUP BY 1
ORDER BY 1;
