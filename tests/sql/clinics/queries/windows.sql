-- query: row_number
SELECT site, visit_id, row_number() OVER (PARTITION BY patient_id ORDER BY admitted, site, visit_id) FROM visits;

-- query: ranks_with_ties
SELECT cost, rank() OVER w, dense_rank() OVER w FROM visits WINDOW w AS (ORDER BY cost DESC);

-- query: relative_ranks
SELECT days, percent_rank() OVER w, cume_dist() OVER w FROM visits WINDOW w AS (ORDER BY days);

-- query: ntile
SELECT patient_id, ntile(4) OVER (ORDER BY sum(days), patient_id) FROM visits GROUP BY 1;

-- query: whole_partition
SELECT site, visit_id, sum(cost) OVER w, count(*) OVER w, max(days) OVER w, avg(days) OVER w FROM visits
WINDOW w AS (PARTITION BY diagnosis);

-- query: whole_table
SELECT diagnosis, sum(cost) / sum(sum(cost)) OVER () FROM visits GROUP BY 1;

-- query: running_with_peers
SELECT days, sum(cost) OVER (ORDER BY days), count(cost) OVER (ORDER BY days), min(cost) OVER (ORDER BY days) FROM visits;

-- query: running_rows
SELECT site, visit_id, sum(days) OVER (PARTITION BY diagnosis ORDER BY site, visit_id ROWS UNBOUNDED PRECEDING) FROM visits;

-- query: remaining_rows
SELECT days, sum(days) OVER (ORDER BY days RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM visits;

-- query: moving
SELECT site, visit_id, sum(cost) OVER w, max(days) OVER w FROM visits
WINDOW w AS (ORDER BY admitted, site, visit_id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING);

-- query: frame_before_the_row
SELECT site, visit_id, count(*) OVER w, sum(days) OVER w FROM visits
WINDOW w AS (PARTITION BY patient_id ORDER BY site, visit_id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING);

-- query: lag_and_lead
SELECT site, visit_id, admitted - lag(admitted) OVER w, lead(cost, 2, -1) OVER w FROM visits
WINDOW w AS (PARTITION BY patient_id ORDER BY admitted, site, visit_id);

-- query: first_and_last
SELECT site, visit_id, first_value(diagnosis) OVER w, last_value(cost) OVER w FROM visits
WINDOW w AS (PARTITION BY patient_id ORDER BY site, visit_id);

-- query: nth_value
SELECT site, visit_id, nth_value(days, 2) OVER (PARTITION BY patient_id ORDER BY site, visit_id) FROM visits;

-- query: filter
SELECT site, visit_id, count(*) FILTER (is_urgent) OVER (PARTITION BY patient_id) FROM visits;

-- query: nth_value_with_equal_rows
SELECT days, nth_value(days, 2) OVER (PARTITION BY diagnosis ORDER BY days ROWS UNBOUNDED PRECEDING) FROM visits;

-- query: running_distinct_count
SELECT days, count(DISTINCT diagnosis) FILTER (is_urgent) OVER (ORDER BY days) FROM visits;

-- query: moving_variance
SELECT site, visit_id, var_samp(days) OVER (ORDER BY site, visit_id ROWS 2 PRECEDING) FROM visits;

-- query: moving_quantile
SELECT quantile_disc(days, 0.5) OVER (ORDER BY site, visit_id ROWS 2 PRECEDING) FROM visits;

-- query: qualify
SELECT diagnosis, cost FROM visits QUALIFY row_number() OVER (PARTITION BY diagnosis ORDER BY cost DESC) <= 2;

-- query: within_owner
SELECT sum(r) FROM (SELECT rank() OVER (PARTITION BY site ORDER BY days) r FROM visits);

-- query: two_windows
SELECT patient_id, rank() OVER (ORDER BY sum(cost)), rank() OVER (ORDER BY count(*) DESC) FROM visits GROUP BY 1;
