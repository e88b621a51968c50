-- Bank debt in the 2025 accounts against the banks' own figures, by revenue decile.
WITH comparison AS (
    SELECT s.reported_bank_debt, coalesce(e.debt, 0) AS actual_debt,
        ntile(10) OVER (ORDER BY s.revenue, s.company_id) AS revenue_decile
    FROM financial_statements s
    LEFT JOIN (SELECT company_id, sum(drawn) AS debt FROM exposures
               WHERE month_end = DATE '2025-12-31' GROUP BY company_id) e ON e.company_id = s.company_id
    WHERE s.fiscal_year = 2025
)
SELECT revenue_decile, count(*) AS filers, count_if(actual_debt > 1.25 * reported_bank_debt) AS underreporting_filers,
    sum(greatest(actual_debt - reported_bank_debt, 0)) AS unreported_debt
FROM comparison
GROUP BY revenue_decile
ORDER BY revenue_decile;
