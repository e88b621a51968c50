-- Available stable funding from deposits, with subtotals. Deposits with a year to maturity count in full.
SELECT d.bank_id, s.sector_name, a.product, grouping(d.bank_id, s.sector_name, a.product) AS subtotal_level,
    sum(d.balance) AS deposits,
    sum(d.balance * CASE WHEN a.matures_on >= d.balance_date + INTERVAL 1 YEAR THEN 1
                         WHEN a.is_operational THEN greatest(s.stable_funding_factor, 0.5)
                         ELSE s.stable_funding_factor END) AS stable_funding
FROM deposit_balances d
JOIN accounts a ON a.bank_id = d.bank_id AND a.account_id = d.account_id
JOIN counterparties c ON c.counterparty_id = a.customer_id
JOIN sectors s ON s.sector_code = c.sector_code
WHERE d.balance_date = DATE '2026-12-31'
GROUP BY ROLLUP (d.bank_id, s.sector_name, a.product)
ORDER BY d.bank_id NULLS LAST, s.sector_name NULLS LAST, a.product NULLS LAST;
