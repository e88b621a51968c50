-- A join, then a grouped sum by another column: customers with large payments.
SELECT count(*) AS customer_count, sum(paid) AS paid
FROM (SELECT sum(amount) AS paid FROM invoices JOIN payments USING (invoice_id) GROUP BY customer_id)
WHERE paid > 2000000;
