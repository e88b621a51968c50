-- The 100 largest depositors of the banking system.
SELECT c.counterparty_id, c.legal_name, s.sector_name,
    sum(d.balance) AS deposits, count(DISTINCT d.bank_id) AS bank_count
FROM deposit_balances d
JOIN counterparties c ON c.counterparty_id = d.customer_id
JOIN sectors s ON s.sector_code = c.sector_code
WHERE d.balance_date = DATE '2026-12-31'
GROUP BY c.counterparty_id, c.legal_name, s.sector_name
ORDER BY deposits DESC, c.counterparty_id
LIMIT 100;
