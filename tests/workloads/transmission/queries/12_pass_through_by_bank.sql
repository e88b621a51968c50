-- The fraction of the year's change in the policy rate that each bank passed on to its loans and deposits.
WITH loan_rates AS (
    SELECT bank_id, month_end, SUM(outstanding * interest_rate) / SUM(outstanding) AS loan_rate
    FROM credit_positions
    WHERE ifrs_stage < 3
    GROUP BY bank_id, month_end
), rates AS (
    SELECT l.bank_id, l.month_end, l.loan_rate, s.deposit_rate, m.policy_rate
    FROM loan_rates l
    JOIN balance_sheets s ON s.bank_id = l.bank_id AND s.month_end = l.month_end
    JOIN policy_rates m ON m.month_end = l.month_end
)
SELECT c.bank_id, ROUND(c.loan_rate - c.deposit_rate, 3) AS interest_margin,
       ROUND((c.loan_rate - o.loan_rate) / (c.policy_rate - o.policy_rate), 4) AS loan_beta,
       ROUND((c.deposit_rate - o.deposit_rate) / (c.policy_rate - o.policy_rate), 4) AS deposit_beta
FROM rates c
JOIN rates o ON o.bank_id = c.bank_id
WHERE c.month_end = DATE '2026-12-31' AND o.month_end = DATE '2025-12-31'
ORDER BY c.bank_id;
