-- Unrealised result on securities at amortised cost, relative to CET1 capital.
SELECT h.bank_id, h.as_of, SUM(h.acquisition_cost) AS book_value,
       SUM(h.market_value - h.acquisition_cost) AS unrealised_result,
       ROUND(100 * SUM(h.market_value - h.acquisition_cost) / MAX(r.cet1_capital), 2) AS cet1_pct
FROM holdings h
INNER JOIN capital_returns r ON r.bank_id = h.bank_id AND r.as_of = h.as_of
WHERE h.portfolio = 'amortised_cost'
GROUP BY h.bank_id, h.as_of
ORDER BY h.bank_id, h.as_of;
