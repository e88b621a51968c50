-- query: ungrouped
SELECT count(*), count(cost), sum(cost), min(cost), max(cost), avg(cost), avg(days), avg(site) FROM visits;

-- query: no_rows
SELECT count(*), sum(cost), min(admitted), max(diagnosis), avg(days), count(DISTINCT days) FROM visits WHERE days > 100;

-- query: empty_table
SELECT count(*), sum(amount) FROM recalls;

-- query: empty_table_grouped
SELECT patient_id, sum(amount) FROM recalls GROUP BY 1;

-- query: by_owner
SELECT site, count(*), sum(cost) FROM visits GROUP BY site ORDER BY site;

-- query: zero_and_null_sums
SELECT diagnosis, sum(cost), count(cost) FROM visits WHERE patient_id IN (3, 5) GROUP BY 1;

-- query: by_key
SELECT patient_id, count(*), sum(cost), min(admitted), max(diagnosis), avg(cost) FROM visits GROUP BY 1 ORDER BY 1 NULLS FIRST;

-- query: by_two_keys
SELECT patient_id, diagnosis, sum(days) FROM visits GROUP BY ALL;

-- query: by_expression
SELECT days // 3 AS bucket, is_urgent, count(*) FROM visits GROUP BY ALL;

-- query: by_constant
SELECT 'all' AS label, count(*) FROM visits WHERE days > 100 GROUP BY label;

-- query: having
SELECT patient_id FROM visits GROUP BY 1 HAVING count(DISTINCT site) = 2 AND sum(cost) > 0;

-- query: having_without_groups
SELECT sum(days) FROM visits HAVING count(*) > 1000;

-- query: filter
SELECT diagnosis, count(*) FILTER (is_urgent), sum(cost) FILTER (days > 2), max(days) FILTER (NOT is_urgent) FROM visits GROUP BY 1;

-- query: booleans
SELECT diagnosis, bool_and(is_urgent), bool_or(is_urgent), count_if(is_urgent), min(is_urgent) FROM visits GROUP BY 1;

-- query: distinct_calls
SELECT count(DISTINCT patient_id), count(DISTINCT diagnosis), sum(DISTINCT cost), avg(DISTINCT days) FROM visits;

-- query: distinct_calls_grouped
SELECT diagnosis, count(DISTINCT patient_id), count(DISTINCT days) FILTER (cost > 50), sum(cost) FROM visits GROUP BY 1;

-- query: of_aggregate
SELECT n, count(*), max(total) FROM (SELECT count(*) n, sum(cost) total FROM visits GROUP BY patient_id) GROUP BY n;

-- query: by_secret_sum
SELECT total, count(*) FROM (SELECT sum(days) total FROM visits GROUP BY patient_id) GROUP BY 1;

-- query: any_value
SELECT patient_id, any_value(name), count(*) FROM visits JOIN patients USING (patient_id) GROUP BY 1;

-- query: quantiles
SELECT quantile_disc(cost, 0.5), quantile_disc(days, 0), quantile_disc(days, 1), quantile_disc(admitted, 0.25) FROM visits;

-- query: quantiles_grouped
SELECT diagnosis, quantile_disc(cost, 0.75), percentile_disc(0.3) WITHIN GROUP (ORDER BY days) FROM visits GROUP BY 1;

-- query: median
SELECT site, median(days), median(cost), quantile_cont(days, 0.3) FROM visits GROUP BY 1;

-- query: median_across_owners
SELECT median(days), median(cost), quantile_cont(days, 0.3), median(diagnosis) FROM visits;

-- query: variance
SELECT var_pop(days), var_samp(cost), stddev(days), stddev_pop(cost) FROM visits;

-- query: arg_max_per_owner
SELECT site, arg_max(patient_id, cost), arg_min(diagnosis, admitted) FROM visits GROUP BY 1;

-- query: arg_max
SELECT arg_max(patient_id, cost), arg_min(diagnosis, admitted) FROM visits;

-- query: arg_max_skips_nulls
SELECT patient_id, arg_max(diagnosis, days * 100 + visit_id + site * 20), arg_min(cost, admitted + visit_id + site * 20) FILTER (days > 0) FROM visits GROUP BY 1;

-- query: variance_of_distinct_values
SELECT diagnosis, var_pop(DISTINCT days), stddev_samp(DISTINCT cost) FILTER (site = 1) FROM visits GROUP BY 1;

-- query: regression
SELECT diagnosis, covar_pop(cost, days), covar_samp(cost, days), corr(cost, days), regr_slope(cost, days), regr_intercept(cost, days),
  regr_r2(cost, days), regr_count(cost, days) FROM visits GROUP BY 1;

-- query: rollup
SELECT diagnosis, is_urgent, grouping(diagnosis, is_urgent), count(*), sum(cost), avg(cost), max(days) FROM visits
GROUP BY ROLLUP (diagnosis, is_urgent);

-- query: rollup_no_rows
SELECT diagnosis, count(*), count(cost), avg(days) FROM visits WHERE days > 100 GROUP BY ROLLUP (diagnosis);

-- query: cube_distinct
SELECT site, diagnosis, grouping(diagnosis), count(DISTINCT patient_id) FROM visits GROUP BY CUBE (site, diagnosis);

-- query: grouping_sets
SELECT site, diagnosis, sum(days) FROM visits GROUP BY GROUPING SETS ((site), (diagnosis), (site), ());

-- query: public_only
SELECT category, count(*), avg(severity) FROM diagnoses GROUP BY 1 ORDER BY 1;

-- query: one_owner_only
SELECT region, avg(weight), min(name) FROM patients GROUP BY 1;

-- query: without_tables
SELECT 1 + 2 AS three, 'text', NULL, DATE '2024-02-29' + INTERVAL 1 YEAR;

-- query: cube_of_public_rows
SELECT k a, k b, sum(k), avg(k), sum(k % 1000 * 0.5) FILTER (WHERE CASE WHEN -1 > k THEN k > k END)
FROM (SELECT DISTINCT length(code) - 5 k FROM diagnoses) GROUP BY CUBE (1, 2) HAVING count(*) > 1;

-- query: constant_nan_as_group
SELECT x, patient_id, count(*)
FROM (SELECT 'nan'::DOUBLE AS x, patient_id FROM (FROM visits ORDER BY site, visit_id LIMIT 9)) GROUP BY ALL;
