-- Dispersion of the rates of new mortgages, by quarter and rate type.
SELECT EXTRACT(QUARTER FROM start_date) AS start_quarter, rate_type, COUNT(*) AS mortgages,
       QUANTILE_DISC(interest_rate, 0.1) AS p10_rate, MEDIAN(interest_rate) AS median_rate,
       QUANTILE_DISC(interest_rate, 0.9) AS p90_rate
FROM credit_positions
WHERE product = 'mortgage' AND start_date >= DATE '2026-01-01' AND month_end = LAST_DAY(start_date)
GROUP BY 1, 2
ORDER BY 1, 2;
