-- Mortgages that ended in 2026 and were followed within three months by one at another bank, by the new bank.
WITH mortgages AS (
    SELECT bank_id, contract_id, borrower_id, MIN(month_end) AS first_month, MAX(month_end) AS last_month,
           ARG_MIN(interest_rate, month_end) AS first_rate, ARG_MAX(interest_rate, month_end) AS last_rate
    FROM credit_positions
    WHERE product = 'mortgage'
    GROUP BY bank_id, contract_id, borrower_id
)
SELECT n.bank_id AS new_bank_id, COUNT(*) AS switches, ROUND(AVG(o.last_rate - n.first_rate), 4) AS average_rate_saving
FROM mortgages o
JOIN mortgages n ON n.borrower_id = o.borrower_id AND n.bank_id <> o.bank_id
WHERE o.last_month < DATE '2026-12-31' AND n.first_month > DATE '2025-12-31'
  AND n.first_month BETWEEN o.last_month AND o.last_month + 92
GROUP BY n.bank_id
ORDER BY new_bank_id;
