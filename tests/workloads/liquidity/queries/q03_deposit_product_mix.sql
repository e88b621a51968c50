-- Year-end deposits by product and currency, with the brokered and operational parts.
SELECT a.product, a.currency, SUM(b.balance) AS deposits, AVG(b.balance) AS average_balance,
       SUM(b.balance) FILTER (WHERE a.channel = 'broker') AS brokered,
       SUM(b.balance) FILTER (WHERE a.is_operational) AS operational
FROM deposit_balances b
JOIN accounts a USING (bank_id, account_id)
WHERE b.balance_date = DATE '2026-12-31'
GROUP BY ALL
ORDER BY a.product, a.currency;
