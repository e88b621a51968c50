-- Customers whose net transfers out in the fourth quarter exceed a quarter of their September deposits.
SELECT c.counterparty_id, c.legal_name, c.country_code, f.net_outflow, f.net_outflow / d.deposits AS runoff
FROM (SELECT customer_id, sum(CASE direction WHEN 'out' THEN amount ELSE -amount END) AS net_outflow
      FROM transfers GROUP BY customer_id) AS f
JOIN (SELECT customer_id, sum(balance) AS deposits
      FROM deposit_balances WHERE balance_date = DATE '2026-09-30' GROUP BY customer_id) AS d USING (customer_id)
JOIN counterparties AS c ON c.counterparty_id = f.customer_id
WHERE d.deposits >= 50000 AND f.net_outflow > 0.25 * d.deposits
ORDER BY f.net_outflow DESC, c.counterparty_id
LIMIT 200;
