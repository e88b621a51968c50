-- Outstanding credit, its average rate and its monthly growth, by product.
WITH totals AS (
    SELECT month_end, product, COUNT(*) AS contracts, SUM(outstanding) AS total_outstanding,
           SUM(outstanding * interest_rate) / NULLIF(SUM(outstanding), 0) AS average_rate
    FROM credit_positions
    GROUP BY month_end, product
)
SELECT month_end, product, contracts, total_outstanding, ROUND(average_rate, 3) AS average_rate,
       ROUND(100 * (total_outstanding / LAG(total_outstanding) OVER (PARTITION BY product ORDER BY month_end) - 1), 2) AS growth_pct
FROM totals
ORDER BY month_end, product;
