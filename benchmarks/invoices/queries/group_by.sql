-- GROUP BY with SUM over all rows of both tables: invoices that are not paid in full.
SELECT count(*) AS invoice_count, sum(balance) AS outstanding
FROM (
    SELECT sum(amount) AS balance
    FROM (SELECT invoice_id, total AS amount FROM invoices UNION ALL SELECT invoice_id, -amount FROM payments)
    GROUP BY invoice_id
)
WHERE balance > 0;
