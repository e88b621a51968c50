-- Monthly size and value of the customer derivatives book.
SELECT month_end, hedge_type, count(*) AS trades, sum(notional) AS total_notional,
    sum(greatest(market_value, 0)) AS positive_value, sum(market_value) AS net_value
FROM hedge_valuations
GROUP BY month_end, hedge_type
ORDER BY month_end, hedge_type;
