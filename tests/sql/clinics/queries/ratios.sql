-- query: sums_of_secret_quotients
SELECT region, sum(cost / days), avg(cost / nullif(days, 0) - 1), sum(days / (cost - 30)) FILTER (days > 0), sum(-days / cost),
       sum(floor(cost / (days + 1))), sum(power(cost / (days + 1), 2)), sum(least(cost / days, 100))
FROM (SELECT patient_id, sum(cost) AS cost, sum(days) AS days FROM visits GROUP BY 1) JOIN patients USING (patient_id) GROUP BY 1;

-- query: infinities_of_both_signs
SELECT patient_id, sum(cost / days), avg((cost - 20) / days), covar_pop(cost / days, days) FROM visits GROUP BY 1;

-- query: moments_of_secret_quotients
SELECT region, stddev(cost / (days + 1)), corr(cost / (days + 1), birth_year), regr_intercept(cost + 5, cost / (days + 2)),
       var_pop(days / (days * 3)) FILTER (days > 0)
FROM (SELECT patient_id, sum(cost) AS cost, sum(days) AS days FROM visits GROUP BY 1) JOIN patients USING (patient_id) GROUP BY 1;

-- query: moments_at_owners
SELECT diagnosis, count(*), max(cost), stddev(cost / (days + 1)), corr(cost / (days + 1), days / 7) FILTER (visit_id <> 2),
       regr_intercept(cost / 3, days), var_pop(days * 0 + 0.1::DOUBLE)
FROM visits GROUP BY 1;

-- query: moments_at_owners_below_a_join
SELECT drug, var_samp(cost / (days + 1)), covar_pop(cost / 7, days), sum(dose) FROM prescriptions LEFT JOIN visits USING (patient_id) GROUP BY 1;

-- query: moments_of_no_rows
SELECT stddev(cost / 7), regr_slope(cost / 7, days) FROM visits WHERE days > 100;

-- query: moments_of_both_sides
SELECT corr(cost / 7, weight), stddev(weight) FROM visits JOIN patients USING (patient_id);

-- query: running_moments
SELECT site, visit_id, sum(cost / (days + 1)) OVER w, stddev(cost / (days + 1)) OVER w FROM visits WINDOW w AS (ORDER BY visit_id, site);

-- query: divisors_of_the_other_side
SELECT patient_id, sum(cost / (birth_year - 1980)), avg(100 * cost / nullif(birth_year - 1950, 0)), max(cost / (birth_year - 1980)),
       min((cost - 20) / (birth_year - 1999)), sum(days / (weight - 72) * birth_year), sum(days * birth_year / (birth_year - 1980))
FROM visits JOIN patients USING (patient_id) GROUP BY 1;

-- query: dividends_of_the_other_side
SELECT patient_id, sum((birth_year - 1980) / days), avg(birth_year / nullif(days, 0)) FROM patients LEFT JOIN visits USING (patient_id) GROUP BY 1;

-- query: shares_of_a_total
WITH totals AS (SELECT region, patient_id, sum(cost) AS cost FROM visits JOIN patients USING (patient_id) GROUP BY ALL),
     shares AS (SELECT region, cost, cost / sum(cost) OVER (PARTITION BY region) AS share FROM totals)
SELECT region, sum(share * share), sum(power(100 * share, 2)), max(share), min(share * 100), avg(share) FILTER (cost > 20) FROM shares GROUP BY 1;

-- query: zero_and_negative_group_denominators
WITH totals AS (SELECT is_urgent, patient_id, sum(days) AS days FROM visits GROUP BY ALL),
     scaled AS (SELECT is_urgent, days, days - 5 AS excess, coalesce(is_urgent::INTEGER, -3) AS divisor FROM totals)
SELECT is_urgent, sum(days / divisor), sum((days + 1) / divisor), sum(excess / divisor), sum(power(excess / divisor, 2)),
       max(days / divisor), max(excess / divisor), min(days / divisor), min(excess / divisor), min(days / divisor) FILTER (days = 0)
FROM scaled GROUP BY 1;

-- query: quotients_against_constants
SELECT patient_id, cost / peak > 1, cost / peak >= 2, cost / peak = 1, 0 < cost / days, days / visits <= 1.5, visits / (days - 9) < -0.25,
       100 * (cost / peak - 1) >= 30, abs(days / visits - 3) > 1.5, floor(days / visits * 10) <> 45, nullif(cost, 0) / 1000 / days > 0.05
FROM (SELECT patient_id, sum(cost) AS cost, max(cost) AS peak, sum(days) AS days, count(*) AS visits FROM visits GROUP BY 1);

-- query: averages_and_casts_against_constants
SELECT patient_id, avg(days) > 3, avg(days) >= 3, avg(cost) = 123.9625, avg(cost) <= 0, avg(site) < 1.5, sum(cost) / 1000 >= 0.49585,
       CASE WHEN sum(days) > 0 THEN sum(cost) / sum(days) ELSE 50 END > 41.3, coalesce(round(sum(days) / nullif(count(cost), 0), 1), 9) >= 7.7
FROM visits GROUP BY 1;

-- query: scaled_sums
SELECT sum(cost / 1000), avg(cost * 0.08::DOUBLE), sum(power(cost, 2)) FROM (SELECT greatest(sum(cost), 1) AS cost FROM visits GROUP BY patient_id);

-- query: ratio_buckets
SELECT least(floor(days / visits * 2), 10) / 2, greatest(least(round(cost / days / 20), 4), -1)::INTEGER, count(*), median(100 * (cost / visits - 1))
FROM (SELECT patient_id, sum(cost) AS cost, sum(days) AS days, count(*) AS visits FROM visits GROUP BY 1) GROUP BY 1, 2;

-- query: logarithmic_buckets
SELECT floor(log10(cost)), least(floor(days / 5), 2), count(*)
FROM (SELECT sum(cost) AS cost, sum(days) AS days FROM visits GROUP BY patient_id) WHERE cost > 0 GROUP BY 1, 2;

-- query: thresholds_of_a_small_input
WITH norms AS (SELECT is_urgent, avg(cost) AS mean, sum(cost) AS cost, sum(days) AS days FROM visits GROUP BY 1)
SELECT visit_id, v.cost < mean - 1, coalesce(n.cost / n.days, 7) > v.days FROM visits v LEFT JOIN norms n USING (is_urgent);

-- query: deviations_of_filtered_groups
SELECT avg(deviation) FROM (SELECT stddev(cost / (days + 1)) AS deviation FROM visits GROUP BY patient_id HAVING count(*) > 2);
