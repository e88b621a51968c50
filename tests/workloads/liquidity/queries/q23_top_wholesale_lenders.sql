-- Each bank's ten largest wholesale funding providers, with the cumulative share.
WITH funding AS (
    SELECT bank_id, counterparty_id, sum(amount) AS amount
    FROM (SELECT bank_id, counterparty_id, side, maturity_date, cash_amount AS amount FROM repos
          UNION ALL
          SELECT bank_id, counterparty_id, side, maturity_date, principal * euros_per_unit
          FROM money_market_deals JOIN currencies USING (currency))
    WHERE side = 'borrow' AND maturity_date > DATE '2026-12-31'
    GROUP BY bank_id, counterparty_id
)
SELECT f.bank_id, row_number() OVER w AS funding_rank, c.legal_name, f.amount,
    sum(f.amount) OVER w / sum(f.amount) OVER (PARTITION BY f.bank_id) AS cumulative_share
FROM funding f LEFT JOIN counterparties c ON c.counterparty_id = f.counterparty_id
WINDOW w AS (PARTITION BY f.bank_id ORDER BY f.amount DESC, f.counterparty_id)
QUALIFY funding_rank <= 10
ORDER BY f.bank_id, funding_rank;
