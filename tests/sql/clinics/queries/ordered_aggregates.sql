-- query: combinations
SELECT sites, count(*) FROM (SELECT string_agg(DISTINCT site::VARCHAR, '+' ORDER BY site::VARCHAR) sites FROM visits GROUP BY patient_id) GROUP BY 1;

-- query: distinct_domain
SELECT is_urgent, string_agg(DISTINCT diagnosis, ', ' ORDER BY diagnosis DESC) FILTER (days > 1),
       list(DISTINCT site ORDER BY site)::VARCHAR FROM visits GROUP BY 1;

-- query: ranking
SELECT diagnosis, string_agg(site, '>' ORDER BY total DESC, site), list(total ORDER BY site)::VARCHAR
FROM (SELECT diagnosis, site, sum(cost) total FROM visits GROUP BY ALL) GROUP BY 1;

-- query: distinct_values
SELECT string_agg(DISTINCT dose, '' ORDER BY dose) FROM prescriptions;

-- query: at_one_owner
SELECT site, string_agg(days, ' ' ORDER BY admitted, visit_id) FROM visits GROUP BY 1;

-- query: first_and_last
SELECT is_urgent, first(cost ORDER BY admitted, site, visit_id), last(diagnosis ORDER BY admitted, site, visit_id) FILTER (days > 0),
       arg_max(cost, (days, site, visit_id)) FROM visits GROUP BY 1;

-- query: mode
SELECT mode(diagnosis), mode(days), mode(cost) FILTER (days > 100) FROM visits;

-- query: quantiles
SELECT quantile_cont(cost, [0.25, 0.75])[2], quantile_disc(cost, [0.9, 0.1])::VARCHAR, percentile_disc(0.3) WITHIN GROUP (ORDER BY days DESC),
       percentile_cont(0.3) WITHIN GROUP (ORDER BY cost DESC), median(admitted) FROM visits;

-- query: shape
SELECT is_urgent, mad(cost), skewness(cost), kurtosis(days) FROM visits GROUP BY 1;

-- query: label_of_empty_rollup
SELECT first([patient_id]::VARCHAR ORDER BY patient_id), max(total_days)
FROM (SELECT patient_id, sum(days) AS total_days FROM visits WHERE days % 2 = 5 GROUP BY ROLLUP (1));
