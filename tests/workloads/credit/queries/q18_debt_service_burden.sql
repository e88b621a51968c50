-- Households by 2026 debt service relative to income, and how many underpaid three instalments.
SELECT CASE WHEN c.annual_income IS NULL THEN '5: income unknown'
            WHEN s.debt_service < 0.2 * c.annual_income THEN '1: under 20%'
            WHEN s.debt_service < 0.4 * c.annual_income THEN '2: 20-40%'
            WHEN s.debt_service < 0.6 * c.annual_income THEN '3: 40-60%'
            ELSE '4: 60% or more' END AS dsti_bucket,
       COUNT(*) AS household_count,
       SUM(s.debt_service) AS total_debt_service,
       SUM(CASE WHEN s.underpaid_count >= 3 THEN 1 ELSE 0 END) AS households_in_arrears
FROM counterparties c
JOIN (SELECT counterparty_id, SUM(amount_due) AS debt_service,
             SUM(CASE WHEN amount_paid < amount_due THEN 1 ELSE 0 END) AS underpaid_count
      FROM instalments
      WHERE due_on >= '2026-01-01' AND due_on < '2027-01-01'
      GROUP BY counterparty_id) s ON s.counterparty_id = c.counterparty_id
WHERE c.segment = 'household'
GROUP BY 1
ORDER BY 1;
