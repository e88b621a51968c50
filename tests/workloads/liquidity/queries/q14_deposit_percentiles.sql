-- Distribution of consolidated deposits per customer in each sector.
WITH totals AS (
    SELECT customer_id, sum(balance) AS deposits
    FROM deposit_balances WHERE balance_date = DATE '2026-12-31' GROUP BY customer_id
)
SELECT c.sector_code, count(*) AS depositor_count, median(deposits) AS median_deposits,
    percentile_disc(0.9) WITHIN GROUP (ORDER BY deposits) AS percentile_90,
    percentile_disc(0.99) WITHIN GROUP (ORDER BY deposits) AS percentile_99
FROM totals t JOIN counterparties c ON c.counterparty_id = t.customer_id
GROUP BY c.sector_code
ORDER BY c.sector_code;
