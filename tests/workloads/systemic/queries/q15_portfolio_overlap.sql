-- Common exposures of each pair of banks.
WITH exposure AS (
    SELECT bank_id, counterparty_id, sum(outstanding) AS amount
    FROM loan_balances
    WHERE month_end = DATE '2026-12-31'
    GROUP BY bank_id, counterparty_id
)
SELECT a.bank_id AS first_bank, b.bank_id AS second_bank, count(*) AS common_borrowers,
    sum(least(a.amount, b.amount)) AS common_exposure
FROM exposure a
JOIN exposure b ON a.counterparty_id = b.counterparty_id AND a.bank_id < b.bank_id
GROUP BY a.bank_id, b.bank_id
ORDER BY first_bank, second_bank;
