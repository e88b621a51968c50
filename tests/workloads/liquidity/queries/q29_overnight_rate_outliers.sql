-- Overnight repo borrowing at more than 10 basis points above that day's system average.
SELECT r.bank_id, CAST(DATE_TRUNC('month', r.trade_date) AS DATE) AS trade_month,
       COUNT(*) AS repo_count, COUNT(DISTINCT r.counterparty_id) AS lender_count, SUM(r.cash_amount) AS borrowed
  FROM repos r
 WHERE r.side = 'borrow'
   AND r.maturity_date = r.trade_date + 1
   AND r.rate - 0.001 > (SELECT AVG(m.rate) FROM repos m
                          WHERE m.trade_date = r.trade_date AND m.maturity_date = m.trade_date + 1)
 GROUP BY 1, 2
 ORDER BY 1, 2;
