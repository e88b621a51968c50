-- query: separate_quantiles
SELECT is_urgent, count(*), max(cost), median(cost), quantile_disc(days, 0.9) FILTER (cost > 100)
FROM (FROM visits UNION ALL FROM visits) GROUP BY ALL ORDER BY ALL;

-- query: counted_values
SELECT quantile_disc(days % 5, 0), quantile_disc(days % 5, 0.41), quantile_disc(days % 5, 0.7::DOUBLE),
       quantile_disc(days % 5, 1), median(days % 5), quantile_cont(days % 5, 0.613)
FROM visits;

-- query: counted_values_with_nulls
SELECT quantile_disc(patient_id % 4, 0), median(patient_id % 4), quantile_cont(patient_id % 4, 1) FROM visits;

-- query: counted_values_of_no_rows
SELECT quantile_disc(days % 5, 0), median(days % 5) FROM visits WHERE cost < -1000000;

-- query: counted_values_by_group
SELECT is_urgent, median(days % 3), quantile_cont(days % 3, 0.35) FROM visits GROUP BY ALL ORDER BY ALL;

-- query: extremes_against_totals
WITH s AS (SELECT site, patient_id, sum(cost) AS c, sum(days) AS d FROM visits GROUP BY ALL)
SELECT patient_id, count(*) FROM s GROUP BY ALL
HAVING max(c) <= 0.9 * sum(c) AND sum(d) > count(*) * min(d) ORDER BY ALL;

-- query: extremes_against_constants
WITH s AS (SELECT site, patient_id, sum(cost) AS c, sum(days) AS d FROM visits GROUP BY ALL)
SELECT patient_id FROM s GROUP BY ALL HAVING max(c) > 100 AND min(d) >= 2 ORDER BY ALL;
