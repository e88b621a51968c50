-- Monthly and annual growth of system-wide credit.
WITH monthly AS (
    SELECT month_end, sum(outstanding) AS credit FROM loan_balances GROUP BY month_end
)
SELECT month_end, credit,
    credit / lag(credit) OVER w - 1 AS monthly_growth,
    credit / lag(credit, 12) OVER w - 1 AS annual_growth
FROM monthly
WINDOW w AS (ORDER BY month_end)
ORDER BY month_end;
