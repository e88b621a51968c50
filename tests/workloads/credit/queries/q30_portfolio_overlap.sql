-- Common borrowers and overlapping exposure of each pair of banks.
WITH relationships AS (
    SELECT bank_id, counterparty_id, sum(drawn_amount) AS loans, bool_or(stage > 1) AS is_impaired
    FROM exposures
    WHERE month_end = DATE '2026-12-31'
    GROUP BY ALL
)
SELECT a.bank_id AS first_bank, b.bank_id AS second_bank, count(*) AS common_borrower_count,
    sum(least(a.loans, b.loans)) AS overlapping_loans,
    count_if(a.is_impaired <> b.is_impaired) AS staging_mismatch_count
FROM relationships a
JOIN relationships b ON a.counterparty_id = b.counterparty_id AND a.bank_id < b.bank_id
GROUP BY ALL
ORDER BY first_bank, second_bank;
