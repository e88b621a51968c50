-- Mortgage holders whose interest on all their debt exceeds 30% of their income, by scenario.
WITH debts AS (
    SELECT borrower_id, SUM(outstanding) AS debt, SUM(outstanding * interest_rate * 0.01) AS annual_interest,
           SUM(CASE WHEN rate_type = 'floating' THEN outstanding ELSE 0 END) AS floating_debt
    FROM credit_positions
    WHERE month_end = DATE '2026-12-31'
    GROUP BY borrower_id
    HAVING COUNT(*) FILTER (WHERE product = 'mortgage') > 0
), incomes AS (
    SELECT borrower_id, MAX(annual_income) AS income
    FROM borrower_ratings
    WHERE annual_income IS NOT NULL
    GROUP BY borrower_id
), stressed AS (
    SELECT s.scenario, d.debt, d.annual_interest + d.floating_debt * s.rate_shock * 0.01 > 0.3 * i.income AS is_at_risk
    FROM debts d
    JOIN incomes i USING (borrower_id)
    CROSS JOIN scenarios s
)
SELECT scenario, COUNT(*) AS mortgage_holders, COUNT(*) FILTER (WHERE is_at_risk) AS holders_at_risk,
       SUM(debt) FILTER (WHERE is_at_risk) AS debt_at_risk
FROM stressed
GROUP BY scenario
ORDER BY scenario;
