-- A join with a sum by the join key: invoices with large payments.
SELECT count(*) AS invoice_count, sum(paid) AS paid
FROM (SELECT sum(amount) AS paid FROM invoices JOIN payments USING (invoice_id) GROUP BY invoice_id)
WHERE paid > 500000;
