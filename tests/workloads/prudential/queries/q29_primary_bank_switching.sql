-- Migration of depositors between primary banks (largest euro balance) from June to December.
WITH primary_bank AS (
    SELECT client_code, as_of, bank_id, sum(balance) AS amount
    FROM deposits
    WHERE as_of IN (DATE '2026-06-30', DATE '2026-12-31') AND currency = 'EUR'
    GROUP BY client_code, as_of, bank_id
    QUALIFY row_number() OVER (PARTITION BY client_code, as_of ORDER BY sum(balance) DESC, bank_id) = 1
)
SELECT june.bank_id AS from_bank, december.bank_id AS to_bank, count(*) AS depositor_count,
    sum(december.amount) AS december_balance
FROM primary_bank june
JOIN primary_bank december USING (client_code)
WHERE june.as_of = DATE '2026-06-30' AND december.as_of = DATE '2026-12-31'
GROUP BY ALL
ORDER BY from_bank, to_bank;
