-- Patients 42 and 77 are not in the register. Each expression overflows or fails only in their rows, unless
-- the query expects an error.

-- query: sum_below_join
SELECT region, sum(v.patient_id * 100000000), count(*) FROM visits v JOIN patients USING (patient_id) GROUP BY 1;

-- query: sum_in_surviving_row
-- expect error
SELECT region, sum(v.patient_id * 100000000) FROM visits v LEFT JOIN patients USING (patient_id) GROUP BY 1;

-- query: decimal_product
SELECT site, avg(v.patient_id * 1000000000000000.00::DECIMAL(18,2)) FROM visits v JOIN patients USING (patient_id) GROUP BY 1;

-- query: group_key
SELECT v.patient_id * 100000000, max(days) FROM visits v JOIN patients USING (patient_id) GROUP BY 1;

-- query: case_on_other_side
SELECT sum(CASE WHEN name IS NOT NULL THEN v.patient_id * 100000000 ELSE 1 END),
       sum(coalesce(birth_year, 0) + CASE WHEN name IS NULL THEN 0 ELSE v.patient_id * 200000000 END)
FROM visits v LEFT JOIN patients USING (patient_id);

-- query: case_branch_that_is_taken
-- expect error
SELECT sum(CASE WHEN name IS NULL THEN v.patient_id * 100000000 END) FROM visits v LEFT JOIN patients USING (patient_id);

-- query: projection
SELECT visit_id, site, v.patient_id * 100000000 FROM visits v JOIN patients USING (patient_id);

-- query: many_to_many
SELECT drug, sum(v.patient_id * 100000000), sum(p.patient_id * 100000000)
FROM visits v JOIN prescriptions p USING (patient_id) GROUP BY 1;

-- query: local_many_to_many
SELECT sum(a.patient_id * 100000000), max(a.patient_id * 100000000)
FROM visits a JOIN visits b ON a.site = b.site AND a.patient_id = b.patient_id AND a.visit_id <> b.visit_id;

-- query: failed_cast
SELECT region, sum((v.patient_id * 10)::TINYINT) FROM visits v JOIN patients USING (patient_id) GROUP BY 1;

-- query: failed_row_in_group_that_limit_removes
-- expect error
SELECT region FROM visits v LEFT JOIN patients USING (patient_id) GROUP BY 1 ORDER BY sum(v.patient_id * 100000000) DESC LIMIT 1;

-- query: guard_in_some_rows
SELECT sum(v.patient_id * 100000000) FILTER (days % 3 > 0), sum(2 * least(2, v.patient_id)) FILTER (days / 7 > 0.2)
FROM visits v JOIN patients USING (patient_id);

-- query: second_kind_of_failure_in_surviving_row
-- expect error
SELECT region, sum(birth_year * 2), sum((v.days % 2 * 10)::TINYINT), sum(v.patient_id * 100000000)
FROM visits v LEFT JOIN patients USING (patient_id) GROUP BY 1;

-- query: failure_under_a_case_and_outside_it
-- expect error
SELECT sum(CASE WHEN name IS NOT NULL THEN v.patient_id * 100000000 END), max(v.patient_id * 100000000)
FROM visits v LEFT JOIN patients USING (patient_id);

-- query: failures_of_two_cases
SELECT region, sum(CASE WHEN name IS NOT NULL THEN v.patient_id * 100000000 END),
       sum(CASE WHEN birth_year > 1970 THEN v.patient_id * 200000000 END)
FROM visits v LEFT JOIN patients USING (patient_id) GROUP BY 1;

-- query: correlated_sum
-- DuckDB restricts a subquery to the values of the outer rows only if these rows are filtered.
SELECT name, (SELECT sum(v.patient_id * 100000000) FROM visits v WHERE v.patient_id IS NOT DISTINCT FROM p.patient_id)
FROM patients p WHERE birth_year > 1945;

-- query: correlated_sum_in_matching_row
-- expect error
SELECT drug, (SELECT sum(v.patient_id * 2000000000) FROM visits v WHERE v.patient_id IS NOT DISTINCT FROM p.patient_id)
FROM prescriptions p WHERE dose > 0;

-- query: correlated_group_key
SELECT name FROM patients p WHERE EXISTS (
    SELECT 1 FROM visits v WHERE v.patient_id IS NOT DISTINCT FROM p.patient_id
    GROUP BY v.patient_id * 100000000 HAVING count(*) > 1);

-- query: correlated_window
SELECT name, total FROM (FROM patients WHERE birth_year > 1945) p, LATERAL (
    SELECT sum(v.patient_id * 100000000) OVER () total FROM visits v WHERE v.patient_id IS NOT DISTINCT FROM p.patient_id);

-- query: correlated_projection
SELECT name, scaled FROM (FROM patients WHERE birth_year > 1945) p LEFT JOIN LATERAL (
    SELECT v.patient_id * 100000000 scaled FROM visits v WHERE v.patient_id IS NOT DISTINCT FROM p.patient_id) ON true;

-- query: correlated_sum_of_public_table
-- Only the row 'unseen', which no visit matches, overflows.
SELECT site, visit_id, (
    SELECT sum(severity * 20000000000000000::DECIMAL(17,0)) FROM diagnoses WHERE code IS NOT DISTINCT FROM diagnosis)
FROM visits WHERE days > 0;

-- query: correlated_maximum_of_one_owner
-- Only the patient born in 2010, who has no visit, overflows.
SELECT site, visit_id, (SELECT max(birth_year * 1070000) FROM patients p WHERE p.patient_id IS NOT DISTINCT FROM v.patient_id)
FROM visits v WHERE days > 0;

-- query: filter_implied_by_join_key
SELECT count(*) FROM visits v JOIN patients p ON v.patient_id = p.patient_id WHERE p.patient_id * p.patient_id * 10000000 > 5;

-- query: filter_implied_by_disjunction
SELECT count(*) FROM visits v JOIN patients USING (patient_id)
WHERE (v.patient_id * 100000000 > 5 AND birth_year > 1960) OR (days > 3 AND birth_year < 1960);

-- query: failing_coalesce_below_secret_join
SELECT sum(coalesce(CAST(v.diagnosis || v.visit_id AS INTEGER), 0))
FROM visits v JOIN recalls r ON r.patient_id = v.patient_id;

-- query: row_beyond_limit
SELECT code::TINYINT FROM (SELECT (visit_id % 2) * 100000 AS code FROM visits ORDER BY code LIMIT 2);
