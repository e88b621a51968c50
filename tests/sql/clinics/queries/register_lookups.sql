-- query: packed_extremes
SELECT region, arg_max(visit_id, cost * 1000 + visit_id), arg_min(days, days), arg_max(cost, cost) FILTER (is_urgent), arg_min(diagnosis, diagnosis), avg(days)
FROM visits JOIN patients USING (patient_id) GROUP BY ALL;

-- query: packed_first_values
SELECT region, first(cost ORDER BY admitted DESC, site, visit_id), first(diagnosis ORDER BY cost DESC NULLS FIRST, site, visit_id),
       last(cost ORDER BY cost), first(days ORDER BY diagnosis DESC, days DESC, site) FILTER (days > 400)
FROM patients LEFT JOIN visits USING (patient_id) GROUP BY ALL;

-- query: packed_dates
SELECT arg_max(admitted, visit_id * 4 + site) FROM visits WHERE admitted BETWEEN DATE '2000-01-01' AND DATE '2040-01-01';

-- query: mode_beside_other_calls
SELECT region, mode(days > 1), avg(cost), count(*) FROM visits JOIN patients USING (patient_id) GROUP BY ALL;

-- query: mode_of_no_rows
SELECT mode(days), count(*) FROM visits WHERE days > 300;

-- query: argument_from_the_register
SELECT arg_max(region, visit_id * 4 + site), min(cost) FROM visits JOIN patients USING (patient_id);

-- query: product_of_mixed_differences
SELECT region, sum(cost * (visit_id - birth_year)), sum((cost + birth_year) * (cost - parent_id)), stddev(cost - birth_year)
FROM visits LEFT JOIN patients USING (patient_id) GROUP BY ALL;

-- query: latest_row_after_a_lookup
SELECT region, count(*), sum(cost) FROM (SELECT region, cost FROM visits JOIN patients USING (patient_id) WHERE birth_year > 1950 OR site = 1
QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admitted DESC, site, visit_id) = 1) GROUP BY ALL;

-- query: first_rows_by_keys_of_both_sides
SELECT region, site, visit_id FROM patients FULL JOIN visits USING (patient_id)
QUALIFY row_number() OVER (PARTITION BY region ORDER BY days DESC, birth_year, site, visit_id) = 1;

-- query: moments_scaled_by_the_register
SELECT region, stddev(cost / birth_year), var_pop(100 * (cost / nullif(parent_id, 0))), corr(cost, ln(birth_year)), covar_samp(sqrt(parent_id), cost / 3),
       regr_intercept(cost / birth_year, days * sqrt(birth_year)), var_samp(cost / birth_year) FILTER (is_urgent), count(*)
FROM visits LEFT JOIN patients USING (patient_id) GROUP BY ALL;

-- query: moments_of_padded_rows
SELECT region, stddev(cost / birth_year), corr(cost, ln(birth_year)) FROM patients LEFT JOIN visits USING (patient_id) GROUP BY ALL;

-- query: exact_squares
SELECT region, sum(power(cost - birth_year, 2)), avg(power(cost - parent_id, 2)) FILTER (is_urgent), sum(power(days - birth_year, 2)) FILTER (days > 400)
FROM visits JOIN patients USING (patient_id) GROUP BY ALL;
