-- Loan-to-deposit ratio and net borrowers by sector, including unregistered customers.
WITH deposits AS (
    SELECT customer_id, sum(balance) AS amount FROM deposit_balances
    WHERE balance_date = DATE '2026-12-31' GROUP BY customer_id
), credit AS (
    SELECT counterparty_id, sum(drawn) AS amount FROM exposures
    WHERE report_date = DATE '2026-12-31' GROUP BY counterparty_id
)
SELECT coalesce(c.sector_code, 'unregistered') AS sector, count(*) AS customer_count,
    count(*) FILTER (WHERE l.amount > coalesce(d.amount, 0)) AS net_borrower_count,
    sum(least(coalesce(d.amount, 0), coalesce(l.amount, 0))) AS offsetting_amount,
    sum(l.amount) / sum(d.amount) AS loan_to_deposit
FROM deposits d
FULL OUTER JOIN credit l ON l.counterparty_id = d.customer_id
LEFT JOIN counterparties c ON c.counterparty_id = coalesce(d.customer_id, l.counterparty_id)
GROUP BY sector
ORDER BY sector;
