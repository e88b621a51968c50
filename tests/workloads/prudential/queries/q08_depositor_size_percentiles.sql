-- Distribution of a depositor's total deposits in the system, by sector.
SELECT sector, count(*) AS depositor_count,
    quantile_disc(total, 0.25) AS p25, quantile_disc(total, 0.5) AS p50,
    quantile_disc(total, 0.75) AS p75, quantile_disc(total, 0.99) AS p99,
    round(avg(total), 2) AS mean_deposits
FROM (
    SELECT e.sector, e.entity_code, sum(d.balance * x.euro_rate) AS total
    FROM entities e
    JOIN deposits d ON d.client_code = e.entity_code
    JOIN fx_rates x USING (currency, as_of)
    WHERE d.as_of = DATE '2026-12-31'
    GROUP BY ALL
)
GROUP BY sector
ORDER BY sector;
