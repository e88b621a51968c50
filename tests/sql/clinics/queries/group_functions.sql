-- Functions that have no form on shares, applied to the groups of a secret aggregate.

-- query: formatted_month
SELECT strftime(month, '%Y-%m') AS period, count(*), sum(cost)
FROM (SELECT date_trunc('month', admitted) AS month, cost FROM visits) GROUP BY month ORDER BY 1;

-- query: above_window
WITH months AS (SELECT date_trunc('month', admitted) AS month, count(*) AS n FROM visits GROUP BY 1)
SELECT strftime(month, '%Y-%m') AS period, n - lag(n) OVER (ORDER BY month) FROM months ORDER BY 1;

-- query: above_limit
SELECT strftime(admitted, '%d %B'), n
FROM (SELECT admitted, count(*) AS n FROM visits GROUP BY 1 ORDER BY n DESC, admitted LIMIT 3);

-- query: group_of_joined_table
SELECT upper(name), count(*), sum(cost) FROM visits JOIN patients USING (patient_id) GROUP BY name;

-- query: in_having
SELECT name, count(*) FROM visits JOIN patients USING (patient_id) GROUP BY name
HAVING count(*) > 2 OR md5(name) < '8';

-- query: group_with_padded_rows
SELECT concat(upper(name), '.'), count(*) FROM visits LEFT JOIN patients USING (patient_id) GROUP BY name;

-- query: above_outer_join
SELECT strftime(admitted, '%Y/%m/%d'), strftime(issued, '%Y/%m/%d'), visit_count, total_dose
FROM (SELECT admitted, count(*) AS visit_count FROM visits GROUP BY 1)
FULL JOIN (SELECT issued, sum(dose) AS total_dose FROM prescriptions GROUP BY 1) ON admitted = issued;

-- query: above_rollup
SELECT coalesce(strftime(issued, '%Y/%m/%d'), 'total'), sum(dose) FROM prescriptions GROUP BY ROLLUP (issued);

-- query: above_set_operation
SELECT strftime(day, '%Y/%m/%d') FROM (SELECT admitted AS day FROM visits UNION SELECT issued FROM prescriptions);

-- query: with_distinct_count
SELECT strftime(admitted, '%Y/%m/%d'), count(DISTINCT patient_id) FROM visits GROUP BY admitted;

-- query: no_error_in_removed_group
SELECT chr(-patient_id), count(*) FROM visits GROUP BY patient_id HAVING count(*) > 1000;

-- query: error_in_kept_group
-- expect error
SELECT chr(-patient_id), count(*) FROM visits GROUP BY patient_id;

-- query: function_of_measure
-- expect plan refusal: cannot be computed on secret shares
SELECT patient_id, strftime(max(admitted), '%Y/%U') FROM visits GROUP BY patient_id;
