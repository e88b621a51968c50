-- Cumulative recovery rate of each quarterly default cohort.
WITH cohorts AS (
    SELECT date_trunc('quarter', defaulted_on)::DATE AS cohort, sum(exposure_at_default) AS defaulted
    FROM default_events GROUP BY 1
), receipts AS (
    SELECT date_trunc('quarter', defaulted_on)::DATE AS cohort, (received_on - defaulted_on) // 90 AS elapsed_quarters,
        sum(amount) AS recovered
    FROM default_events JOIN recoveries USING (bank_id, facility_id) GROUP BY 1, 2
)
SELECT cohort, elapsed_quarters, recovered,
    sum(recovered) OVER (PARTITION BY cohort ORDER BY elapsed_quarters) / defaulted AS cumulative_rate
FROM receipts JOIN cohorts USING (cohort)
ORDER BY cohort, elapsed_quarters;
