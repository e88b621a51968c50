-- The guarantee covers EUR 100,000 per depositor and bank. Financial and public bodies are excluded.
WITH depositor AS (
    SELECT bank_id, customer_id, sum(balance) AS total
    FROM deposit_balances WHERE balance_date = DATE '2026-12-31'
    GROUP BY bank_id, customer_id
), coverage AS (
    SELECT d.bank_id, d.total,
        CASE WHEN c.sector_code IN ('BNK', 'FND', 'INS', 'GOV') THEN 0 ELSE least(d.total, 100000) END AS covered
    FROM depositor d LEFT JOIN counterparties c ON c.counterparty_id = d.customer_id
)
SELECT bank_id, count(*) AS depositor_count, count(*) FILTER (WHERE covered = total) AS fully_covered_count,
    sum(covered) AS covered_deposits, 1 - sum(covered) / sum(total) AS uninsured_share
FROM coverage
GROUP BY bank_id
ORDER BY bank_id;
