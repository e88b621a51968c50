-- query: from_first
FROM visits SELECT max(days);

-- query: star_modifiers
SELECT * EXCLUDE (n) REPLACE (total * 2 AS total) FROM (SELECT site, count(*) n, sum(cost) total FROM visits GROUP BY 1);

-- query: column_pattern
SELECT max(COLUMNS('days|cost')) FROM visits;

-- query: lateral_alias
SELECT sum(days) AS total, total * 2 AS twice FROM visits HAVING twice > 0;

-- query: order_by_all
SELECT is_urgent, diagnosis, count(*) FROM visits GROUP BY ALL ORDER BY ALL DESC;

-- query: fetch_first
SELECT days FROM visits ORDER BY days DESC OFFSET 1 ROWS FETCH FIRST 2 ROWS ONLY;

-- query: natural_join
SELECT count(*) FROM visits NATURAL JOIN patients;

-- query: qualified_names
SELECT max(main.visits.days) FROM main.visits;

-- query: pivot
SELECT * FROM (SELECT site, diagnosis, days FROM visits) PIVOT (sum(days) FOR diagnosis IN ('flu', 'cold'));

-- query: untyped_null
SELECT count(a), max(b), count(*), max(coalesce(a, admitted)) FROM (SELECT NULL AS a, NULL + days AS b, admitted FROM visits);

-- query: untyped_null_in_union
SELECT max(x) FROM (SELECT NULL AS x FROM visits UNION ALL SELECT diagnosis FROM visits);

-- query: constant_false
SELECT count(*), sum(days) FROM visits WHERE 1 = 0;

-- query: constant_order
SELECT count(*) FROM visits ORDER BY 'x' || 'y';

-- query: special_constants
SELECT 1e308 * 10, 'nan'::DOUBLE, -0.0::DOUBLE, 170141183460469231731687303715884105727, DATE 'infinity', max(days) FROM visits;

-- query: cte_shadowing
WITH visits AS MATERIALIZED (SELECT * FROM main.visits WHERE days > 2), unused AS (SELECT 1),
  totals(n) AS (WITH visits AS (SELECT days FROM visits WHERE days < 9) SELECT count(*) FROM visits)
SELECT n, (SELECT count(*) FROM visits) FROM totals;

-- query: limits_in_union
(SELECT days FROM visits ORDER BY days DESC LIMIT 2) UNION ALL (SELECT dose FROM prescriptions ORDER BY dose LIMIT 1) ORDER BY 1;

-- query: subquery_in_join_condition
SELECT count(*) FROM visits v JOIN patients p ON p.patient_id = v.patient_id AND v.days > (SELECT min(days) FROM visits);

-- query: subquery_in_aggregate
SELECT sum(CASE WHEN EXISTS (FROM patients p WHERE p.patient_id = v.patient_id) THEN days END) FROM visits v;

-- query: subquery_in_order_by
SELECT patient_id FROM patients p ORDER BY (SELECT count(*) FROM visits v WHERE v.patient_id = p.patient_id), 1;

-- query: subquery_below_outer_join
SELECT count(*), count(x.found) FROM visits v LEFT JOIN (
  SELECT patient_id, EXISTS (FROM recalls r WHERE r.patient_id = p.patient_id) AS found FROM patients p) x USING (patient_id);

-- query: subquery_with_rollup
SELECT patient_id, (SELECT max(n) FROM (SELECT count(*) n FROM visits v WHERE v.patient_id = p.patient_id GROUP BY ROLLUP (site)))
FROM patients p;

-- query: subquery_with_left_join
SELECT patient_id, (SELECT count(d.code) FROM visits v LEFT JOIN diagnoses d ON d.code = v.diagnosis AND d.severity > 0.7
  WHERE v.patient_id = p.patient_id) FROM patients p;

-- query: subquery_without_columns
SELECT count(*) FROM patients p WHERE EXISTS (SELECT count(*) FROM visits, recalls WHERE p.weight > 60);

-- query: row_in_with_nulls
SELECT (patient_id, days) IN (SELECT patient_id, dose FROM prescriptions) AS found, count(*) FROM visits GROUP BY 1;

-- query: row_in_with_outer_nulls
SELECT (patient_id, visit_id) IN (SELECT patient_id, patient_id FROM patients) AS found, count(*) FROM visits GROUP BY 1;

-- query: not_equal_any
SELECT days <> ANY (SELECT dose FROM prescriptions WHERE drug = 'insulin') AS found, count(*) FROM visits GROUP BY 1;

-- query: semi_join_with_inequality
SELECT count(*) FROM visits v SEMI JOIN patients p ON v.patient_id = p.patient_id AND v.days + p.birth_year > 1982;

-- query: window_over_groups
SELECT diagnosis, count(*) OVER (), sum(count(*)) OVER (ORDER BY diagnosis) FROM visits GROUP BY 1;

-- query: window_distinct
SELECT site, visit_id, count(DISTINCT diagnosis) OVER (PARTITION BY patient_id) FROM visits;

-- query: window_quantile
SELECT diagnosis, median(sum(days)) OVER () FROM visits GROUP BY 1;

-- query: window_mixed_frame
SELECT days, count(*) OVER (ORDER BY days GROUPS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW) FROM visits;

-- query: duplicate_groups
SELECT site, site AS again, count(*) FROM visits GROUP BY site, again, ROLLUP (site, is_urgent);

-- query: rollup_with_filter
SELECT is_urgent, count(*) FILTER (days > 2), avg(days) FILTER (cost > 50), bool_or(days > 9) FROM visits GROUP BY ROLLUP (1)
HAVING grouping(is_urgent) = 1 OR is_urgent;
