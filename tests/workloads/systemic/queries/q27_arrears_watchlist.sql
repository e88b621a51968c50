-- Largest fourth-quarter payment shortfalls among borrowers in arrears at several banks.
SELECT a.counterparty_id, COALESCE(r.name, '(unregistered)') AS borrower, r.rating, a.bank_count,
    a.first_shortfall_on, a.shortfall, a.shortfall / NULLIF(r.turnover, 0) AS shortfall_to_turnover
FROM (
    SELECT counterparty_id, COUNT(DISTINCT bank_id) AS bank_count, MIN(due_on) AS first_shortfall_on,
        SUM(amount_due - amount_paid) AS shortfall
    FROM repayments
    WHERE due_on >= DATE '2026-10-01' AND amount_paid < amount_due
    GROUP BY counterparty_id
    HAVING COUNT(DISTINCT bank_id) >= 2
) a
LEFT JOIN register r ON r.counterparty_id = a.counterparty_id
ORDER BY a.shortfall DESC, a.counterparty_id
LIMIT 200;
