-- Quarterly unsecured money market turnover, converted to euros.
SELECT quarter(d.trade_date) AS trade_quarter, d.currency, d.side, count(*) AS deal_count,
    sum(d.principal * c.euros_per_unit) AS turnover, min(d.rate) AS minimum_rate, max(d.rate) AS maximum_rate
FROM money_market_deals d, currencies c
WHERE c.currency = d.currency
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
