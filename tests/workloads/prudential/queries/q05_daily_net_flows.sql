-- Daily net client flows with a seven-day moving sum and the cumulative sum for the quarter.
WITH daily AS (
    SELECT bank_id, CAST(settled_at AS DATE) AS settled_on, SUM(amount) AS net_flow,
           SUM(CASE WHEN amount < 0 THEN -amount ELSE 0 END) AS withdrawals
    FROM cash_flows
    GROUP BY bank_id, CAST(settled_at AS DATE)
)
SELECT bank_id, settled_on, withdrawals, net_flow,
       SUM(net_flow) OVER (PARTITION BY bank_id ORDER BY settled_on
                           ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS seven_day_flow,
       SUM(net_flow) OVER (PARTITION BY bank_id ORDER BY settled_on) AS cumulative_flow
FROM daily
ORDER BY bank_id, settled_on;
