-- Percentiles of household debt (at all banks) relative to income, by region.
WITH debt AS (
    SELECT counterparty_id, sum(drawn_amount) AS total_debt
    FROM exposures
    WHERE month_end = DATE '2026-12-31'
    GROUP BY counterparty_id
)
SELECT c.region, count(*) AS household_count,
    round(median(d.total_debt / c.annual_income), 3) AS median_dti,
    round(quantile_cont(d.total_debt / c.annual_income, 0.9), 3) AS p90_dti,
    count(*) FILTER (WHERE d.total_debt > 5 * c.annual_income) AS above_five_times_income
FROM debt d
JOIN counterparties c ON c.counterparty_id = d.counterparty_id
WHERE c.segment = 'household' AND c.annual_income > 0
GROUP BY c.region
ORDER BY c.region;
