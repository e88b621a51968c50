-- Open claims among the supervised banks, relative to the lender's capital.
WITH claims AS (
    SELECT bank_id, counterparty_id, principal * euros_per_unit AS amount, false AS is_secured
    FROM money_market_deals JOIN currencies USING (currency)
    WHERE side = 'lend' AND maturity_date > DATE '2026-12-31'
    UNION ALL
    SELECT bank_id, counterparty_id, cash_amount, true
    FROM repos WHERE side = 'lend' AND maturity_date > DATE '2026-12-31'
)
SELECT c.bank_id AS lender_id, s.bank_name AS borrower, sum(c.amount) AS total_claims,
    sum(CASE WHEN NOT c.is_secured THEN c.amount ELSE 0 END) / max(b.tier1_capital) AS unsecured_to_capital
FROM claims c
JOIN supervised_banks s ON s.lei = c.counterparty_id
JOIN bank_returns b ON b.bank_id = c.bank_id
GROUP BY c.bank_id, s.bank_name
ORDER BY lender_id, borrower;
