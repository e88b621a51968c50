-- query: fill_gaps
SELECT site, visit_id, last_value(cost IGNORE NULLS) OVER w, lag(cost IGNORE NULLS) OVER w, lead(patient_id IGNORE NULLS) OVER w,
  first_value(is_urgent IGNORE NULLS) OVER w
FROM visits WINDOW w AS (PARTITION BY diagnosis ORDER BY admitted, site, visit_id);

-- query: ignore_nulls_in_rows
SELECT site, visit_id, first_value(diagnosis IGNORE NULLS) OVER w, last_value(cost IGNORE NULLS) OVER w, last_value(days IGNORE NULLS) OVER w
FROM visits WINDOW w AS (ORDER BY admitted, site, visit_id ROWS BETWEEN 2 PRECEDING AND 3 FOLLOWING);

-- query: ignore_nulls_at_owner
SELECT site, visit_id, lag(cost IGNORE NULLS) OVER (PARTITION BY site ORDER BY visit_id) FROM visits;

-- query: exclude_from_rows
SELECT site, visit_id, count(*) OVER w, avg(cost) OVER w, max(days) OVER w, bool_and(is_urgent) OVER w, stddev(days) OVER w
FROM visits WINDOW w AS (PARTITION BY diagnosis ORDER BY admitted, site, visit_id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW);

-- query: exclude_from_partition
SELECT site, visit_id, sum(days) OVER w, min(cost) OVER w, count(*) OVER w
FROM visits WINDOW w AS (PARTITION BY patient_id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW);

-- query: exclude_only_row
SELECT site, visit_id, sum(days) OVER w, max(days) OVER w
FROM visits WINDOW w AS (PARTITION BY diagnosis ORDER BY admitted, site, visit_id ROWS CURRENT ROW EXCLUDE CURRENT ROW);

-- query: groups
SELECT site, visit_id, sum(cost) OVER w, count(*) OVER w, max(cost) OVER w, avg(days) OVER (ORDER BY patient_id DESC GROUPS 2 PRECEDING)
FROM visits WINDOW w AS (ORDER BY is_urgent, days GROUPS BETWEEN 1 PRECEDING AND 2 FOLLOWING);

-- query: extremes_of_days
SELECT site, visit_id, max(cost) OVER w, min(diagnosis) OVER w, sum(cost) OVER w
FROM visits WINDOW w AS (ORDER BY admitted RANGE INTERVAL 30 DAYS PRECEDING);

-- query: extremes_of_months
SELECT site, visit_id, max(cost) OVER w, bool_or(is_urgent) OVER w
FROM visits WINDOW w AS (PARTITION BY diagnosis ORDER BY admitted DESC RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND INTERVAL 2 MONTHS FOLLOWING);

-- query: extremes_of_negative_keys
SELECT site, visit_id, max(cost) OVER w, min(days) FILTER (is_urgent) OVER w
FROM visits WINDOW w AS (ORDER BY patient_id - 10 RANGE BETWEEN 4 PRECEDING AND 1 PRECEDING);

-- query: extremes_of_decimal_keys
SELECT site, visit_id, max(days) OVER (ORDER BY cost RANGE BETWEEN 20.5 PRECEDING AND 10 FOLLOWING) FROM visits;

-- query: extremes_with_one_bound
SELECT site, visit_id, max(cost) OVER (ORDER BY days RANGE BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING),
  min(cost) OVER (ORDER BY patient_id RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM visits;

-- query: extremes_of_infinite_keys
SELECT site, visit_id, max(cost) OVER (ORDER BY CASE days % 4 WHEN 0 THEN DATE 'infinity' WHEN 1 THEN DATE '-infinity' WHEN 2 THEN admitted END
  RANGE INTERVAL 50 DAYS PRECEDING) FROM visits;

-- query: moving_quantiles
SELECT site, visit_id, median(cost) OVER w, quantile_disc(diagnosis, 0.7) OVER w, quantile_cont(days, 0.3) FILTER (is_urgent) OVER w
FROM visits WINDOW w AS (ORDER BY admitted, site, visit_id ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING);

-- query: moving_variance_of_double
SELECT site, visit_id, stddev(cost / 7) OVER w, covar_pop(cost / 3, days / 7) OVER w
FROM visits WINDOW w AS (PARTITION BY diagnosis ORDER BY admitted, site, visit_id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW);

-- query: mixed_interval
-- expect import refusal: whose width is not constant
SELECT max(cost) OVER (ORDER BY admitted RANGE INTERVAL '1 month 2 days' PRECEDING) FROM visits;

-- query: large_frame
-- expect plan refusal: at most 32 rows
SELECT median(cost) OVER (ORDER BY admitted ROWS 32 PRECEDING) FROM visits;

-- query: running_product
SELECT site, visit_id, product(1 + cost / 1000) OVER (PARTITION BY diagnosis ORDER BY admitted) FROM visits;

-- query: grouped_product
SELECT diagnosis, product(1 + cost / 1000), product(days) FILTER (is_urgent) FROM visits GROUP BY ROLLUP (diagnosis);
