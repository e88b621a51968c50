-- Retail investors with more than half of their custody portfolio in subordinated bonds.
SELECT bank_id, COUNT(*) AS investor_count, SUM(subordinated) AS subordinated_value,
       ROUND(MEDIAN(CAST(subordinated AS DOUBLE)), 3) AS median_holding
FROM (SELECT h.bank_id, h.client_code, SUM(h.market_value) AS portfolio_value,
             SUM(CASE WHEN s.instrument_type LIKE 'subordinated%' THEN h.market_value END) AS subordinated
      FROM holdings h
      JOIN securities s ON s.isin = h.isin
      JOIN clients c ON c.bank_id = h.bank_id AND c.client_code = h.client_code
      WHERE h.as_of = '2026-12-31' AND c.investor_class = 'retail'
      GROUP BY h.bank_id, h.client_code) portfolios
WHERE subordinated > 0.5 * portfolio_value
GROUP BY bank_id
ORDER BY bank_id;
