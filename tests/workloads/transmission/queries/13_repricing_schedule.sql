-- Credit by the time until its next rate reset or maturity, with subtotals by product.
WITH repricing AS (
    SELECT product, outstanding, interest_rate,
           CASE WHEN COALESCE(next_reset_date, maturity_date) <= month_end + INTERVAL 3 MONTH THEN '1: up to 3 months'
                WHEN COALESCE(next_reset_date, maturity_date) <= month_end + INTERVAL 1 YEAR THEN '2: 3 to 12 months'
                WHEN COALESCE(next_reset_date, maturity_date) <= month_end + INTERVAL 5 YEAR THEN '3: 1 to 5 years'
                ELSE '4: over 5 years' END AS repricing_band
    FROM credit_positions
    WHERE month_end = (SELECT MAX(month_end) FROM policy_rates)
)
SELECT product, repricing_band, SUM(outstanding) AS total_outstanding,
       ROUND(SUM(outstanding * interest_rate) / NULLIF(SUM(outstanding), 0), 3) AS average_rate
FROM repricing
GROUP BY ROLLUP (product, repricing_band)
ORDER BY product NULLS LAST, repricing_band NULLS LAST;
