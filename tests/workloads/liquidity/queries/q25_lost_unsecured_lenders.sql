-- Lenders that gave a bank unsecured funding in the third quarter and only secured funding in the fourth.
WITH switched AS (
    (SELECT bank_id, counterparty_id FROM money_market_deals
      WHERE side = 'borrow' AND trade_date BETWEEN DATE '2026-07-01' AND DATE '2026-09-30'
     EXCEPT
     SELECT bank_id, counterparty_id FROM money_market_deals
      WHERE side = 'borrow' AND trade_date >= DATE '2026-10-01')
    INTERSECT
    SELECT bank_id, counterparty_id FROM repos WHERE side = 'borrow' AND trade_date >= DATE '2026-10-01'
)
SELECT s.bank_id, c.sector_code, COUNT(*) AS lender_count
  FROM switched s JOIN counterparties c ON c.counterparty_id = s.counterparty_id
 GROUP BY s.bank_id, c.sector_code
 ORDER BY s.bank_id, c.sector_code;
