-- Stable funding: each client's lowest month-end euro balance of 2026 relative to its average.
WITH monthly AS (
    SELECT bank_id, client_code, as_of, SUM(balance) AS amount
    FROM deposits
    WHERE currency = 'EUR' AND deposit_type IN ('current', 'savings')
    GROUP BY bank_id, client_code, as_of
), yearly AS (
    SELECT bank_id, client_code, SUM(amount) AS balance_sum,
           CASE WHEN COUNT(*) = 12 THEN MIN(amount) ELSE 0 END AS core_balance
    FROM monthly
    GROUP BY bank_id, client_code
)
SELECT y.bank_id, (2026 - YEAR(c.onboarded_on)) // 5 * 5 AS minimum_tenure_years,
       COUNT(*) AS client_count, SUM(y.core_balance) AS core_deposits,
       ROUND(12 * SUM(y.core_balance) / SUM(y.balance_sum), 4) AS core_ratio
FROM yearly y
JOIN clients c ON c.bank_id = y.bank_id AND c.client_code = y.client_code
GROUP BY 1, 2
ORDER BY 1, 2;
