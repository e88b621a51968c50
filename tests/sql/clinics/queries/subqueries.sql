-- query: exists
SELECT count(*) FROM visits v WHERE EXISTS (SELECT 1 FROM prescriptions r WHERE r.patient_id = v.patient_id);

-- query: not_exists
SELECT count(*) FROM visits v WHERE NOT EXISTS (SELECT * FROM prescriptions r WHERE r.patient_id = v.patient_id AND r.dose > 50);

-- query: exists_inequality
SELECT count(*) FROM visits v
WHERE EXISTS (SELECT 1 FROM visits w WHERE w.patient_id = v.patient_id AND w.admitted > v.admitted);

-- query: exists_in_disjunction
SELECT count(*) FROM visits v WHERE v.days > 6 OR EXISTS (SELECT 1 FROM prescriptions r WHERE r.patient_id = v.patient_id);

-- query: exists_in_select
SELECT p.name, EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.patient_id AND v.is_urgent) AS urgent, count(*)
FROM patients p GROUP BY ALL;

-- query: exists_uncorrelated
SELECT EXISTS (SELECT 1 FROM visits WHERE days > 10), EXISTS (SELECT 1 FROM recalls);

-- query: exists_having
SELECT count(*) FROM patients p WHERE EXISTS (SELECT count(*) FROM visits v WHERE v.patient_id = p.patient_id HAVING count(*) < 2);

-- query: exists_grouped
SELECT count(*) FROM patients p
WHERE EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.patient_id GROUP BY diagnosis HAVING count(*) > 1);

-- query: exists_union
SELECT count(*) FROM patients p WHERE EXISTS (
  SELECT 1 FROM visits v WHERE v.patient_id = p.patient_id UNION ALL SELECT 1 FROM prescriptions r WHERE r.patient_id = p.parent_id);

-- query: exists_nested
SELECT count(*) FROM patients p WHERE EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.patient_id
  AND NOT EXISTS (SELECT 1 FROM prescriptions r WHERE r.issued = v.admitted));

-- query: exists_two_levels_up
SELECT count(*) FROM patients p WHERE EXISTS (SELECT 1 FROM visits v WHERE v.patient_id = p.patient_id
  AND EXISTS (SELECT 1 FROM prescriptions r WHERE r.patient_id = p.parent_id AND r.issued < v.admitted));

-- query: in
SELECT sum(cost) FROM visits WHERE patient_id IN (SELECT patient_id FROM prescriptions WHERE drug <> 'insulin');

-- query: in_grouped
SELECT count(*) FROM patients WHERE patient_id IN (SELECT patient_id FROM visits GROUP BY 1 HAVING sum(cost) > 400);

-- query: in_public
SELECT count(*) FROM visits WHERE diagnosis IN (SELECT code FROM diagnoses WHERE severity >= 1);

-- query: in_two_columns
SELECT count(*) FROM visits WHERE (patient_id, admitted) IN (SELECT patient_id, issued FROM prescriptions);

-- query: in_three_valued
SELECT patient_id IN (SELECT patient_id FROM prescriptions) AS found, count(*) FROM visits GROUP BY 1;

-- query: in_three_valued_without_inner_null
SELECT patient_id IN (SELECT patient_id FROM patients) AS found, count(*) FROM visits GROUP BY 1;

-- query: in_correlated
SELECT days IN (SELECT dose FROM prescriptions r WHERE r.patient_id = v.patient_id) AS found, count(*) FROM visits v GROUP BY 1;

-- query: not_in_with_inner_null
SELECT count(*) FROM visits WHERE patient_id NOT IN (SELECT patient_id FROM prescriptions);

-- query: not_in_with_outer_null
SELECT count(*) FROM visits WHERE patient_id NOT IN (SELECT patient_id FROM patients);

-- query: not_in_without_null
SELECT count(*) FROM patients WHERE patient_id NOT IN (SELECT visit_id FROM visits WHERE days > 1);

-- query: not_in_empty
SELECT count(*) FROM visits WHERE patient_id NOT IN (SELECT patient_id FROM recalls);

-- query: not_in_correlated
SELECT count(*) FROM visits v WHERE days NOT IN (SELECT dose FROM prescriptions r WHERE r.patient_id = v.patient_id);

-- query: not_in_two_columns
SELECT count(*) FROM visits WHERE (visit_id, admitted) NOT IN (SELECT patient_id, issued FROM prescriptions WHERE patient_id > 0);

-- query: any
SELECT cost > ANY (SELECT dose FROM prescriptions WHERE drug = 'insulin') AS above, count(*) FROM visits GROUP BY 1;

-- query: all
SELECT count(*) FROM visits WHERE cost >= ALL (SELECT dose FROM prescriptions WHERE drug = 'aspirin');

-- query: all_correlated
SELECT count(*) FROM visits v WHERE cost >= ALL (SELECT cost FROM visits w WHERE w.patient_id = v.patient_id);

-- query: scalar_aggregate
SELECT count(*) FROM visits WHERE cost > (SELECT avg(cost) FROM visits);

-- query: scalar_in_select
SELECT diagnosis, sum(cost) - (SELECT max(dose) FROM prescriptions) FROM visits GROUP BY 1;

-- query: scalar_empty
SELECT (SELECT sum(amount) FROM recalls), (SELECT count(*) FROM recalls), (SELECT max(days) FROM visits HAVING count(*) > 99);

-- query: scalar_limit
SELECT count(*) FROM visits WHERE patient_id = (SELECT patient_id FROM visits GROUP BY 1 ORDER BY sum(cost) DESC LIMIT 1);

-- query: scalar_one_row
SELECT count(*) FROM visits WHERE days < (SELECT dose FROM prescriptions WHERE dose = 12);

-- query: scalar_several_rows
-- expect error
SELECT count(*) FROM visits WHERE days < (SELECT dose FROM prescriptions);

-- query: correlated_average
SELECT count(*) FROM visits v WHERE cost > (SELECT 0.9 * avg(cost) FROM visits w WHERE w.diagnosis = v.diagnosis);

-- query: correlated_count
SELECT patient_id, (SELECT count(*) FROM visits v WHERE v.patient_id = p.patient_id) FROM patients p;

-- query: correlated_coalesce
SELECT patient_id, (SELECT coalesce(sum(cost), -1) + p.birth_year FROM visits v WHERE v.patient_id = p.patient_id) FROM patients p;

-- query: correlated_having
SELECT patient_id, (SELECT count(*) FROM visits v WHERE v.patient_id = p.patient_id HAVING count(*) <> 2) FROM patients p;

-- query: correlated_having_other_call
SELECT patient_id, (SELECT sum(days) FROM visits v WHERE v.patient_id = p.patient_id HAVING count(*) <> 1) FROM patients p;

-- query: correlated_limit_two_keys
SELECT patient_id, (SELECT parent_id FROM patients q WHERE q.parent_id = p.parent_id AND q.birth_year = p.birth_year
  ORDER BY parent_id DESC LIMIT 1) FROM patients p;

-- query: correlated_outer_predicate
SELECT patient_id, (SELECT count(*) FROM visits WHERE p.birth_year > 1975) FROM patients p;

-- query: correlated_inequality
SELECT patient_id, (SELECT count(*) FROM visits v WHERE v.patient_id < p.patient_id) FROM patients p;

-- query: correlated_argument
SELECT patient_id, (SELECT sum(v.days * p.birth_year) FROM visits v WHERE v.patient_id = p.patient_id) FROM patients p;

-- query: correlated_lookup
SELECT (SELECT region FROM patients p WHERE p.patient_id = v.patient_id) AS region, count(*) FROM visits v GROUP BY 1;

-- query: correlated_public_lookup
SELECT sum((SELECT severity FROM diagnoses WHERE code = diagnosis)) FROM visits;

-- query: correlated_several_rows
-- expect error
SELECT sum((SELECT dose FROM prescriptions r WHERE r.patient_id = p.patient_id)) FROM patients p;

-- query: correlated_limit
SELECT patient_id, (SELECT cost FROM visits v WHERE v.patient_id = p.patient_id ORDER BY admitted DESC, cost LIMIT 1) FROM patients p;

-- query: correlated_without_from
SELECT sum((SELECT v.days + 1 WHERE v.is_urgent)) FROM visits v;

-- query: correlated_in_having
SELECT patient_id FROM visits v GROUP BY 1 HAVING count(*) > (SELECT count(*) FROM prescriptions r WHERE r.patient_id = v.patient_id);

-- query: correlated_twice
SELECT patient_id, (SELECT max(days) FROM visits v WHERE v.patient_id = p.patient_id),
  (SELECT min(dose) FROM prescriptions r WHERE r.patient_id <> p.parent_id) FROM patients p;

-- query: correlated_cte
SELECT patient_id, (WITH own AS (SELECT days FROM visits v WHERE v.patient_id = p.patient_id)
  SELECT sum(x) FROM (SELECT max(days) x FROM own UNION ALL SELECT count(*) FROM own)) FROM patients p;

-- query: lateral_top_two
SELECT p.patient_id, x.days FROM patients p,
  LATERAL (SELECT days FROM visits v WHERE v.patient_id = p.patient_id ORDER BY days DESC LIMIT 2) x;

-- query: lateral_left
SELECT p.patient_id, x.drug, x.total FROM patients p LEFT JOIN LATERAL (
  SELECT drug, sum(dose) + p.birth_year AS total FROM prescriptions r WHERE r.patient_id = p.patient_id GROUP BY drug) x ON true;

-- query: lateral_expression
SELECT sum(x.twice) FROM visits v, LATERAL (SELECT v.days * 2 AS twice) x;

-- query: lateral_values
SELECT x.kind, sum(x.amount) FROM visits v, LATERAL (VALUES ('cost', v.cost), ('days', v.days)) x(kind, amount) GROUP BY 1;

-- query: cte_twice
WITH totals AS (SELECT patient_id, sum(cost) AS total FROM visits GROUP BY 1)
SELECT patient_id, total FROM totals WHERE total = (SELECT max(total) FROM totals);

-- query: no_error_in_aggregate_of_unmatched_rows
SELECT name, (SELECT max(sqrt(cost)) FROM visits v WHERE v.patient_id = p.patient_id)
FROM (FROM patients WHERE region IS NOT NULL) p;

-- query: no_error_in_projection_of_unmatched_rows
SELECT name, (SELECT max(root) FROM (SELECT sqrt(cost) AS root FROM visits v WHERE v.patient_id = p.patient_id))
FROM (FROM patients WHERE region IS NOT NULL) p;

-- query: uncorrelated_scalar_in_correlated
SELECT (SELECT p.birth_year + (SELECT max(days) FROM visits)) FROM patients p;

-- query: several_rows_in_nested_scalar
-- expect error
SELECT (SELECT p.birth_year + (SELECT days FROM visits)) FROM patients p;

-- query: all_over_a_semi_join_at_one_owner
SELECT p.patient_id, p.birth_year <= ALL (
    SELECT q.patient_id FROM patients q
    WHERE (SELECT bool_and(birth_year IS NULL) FROM patients) >= (q.birth_year > 3000)
      AND EXISTS (FROM patients r WHERE r.parent_id = q.patient_id AND r.birth_year BETWEEN q.birth_year AND q.birth_year::HUGEINT + 60)
      AND q.patient_id = p.parent_id)
FROM patients p;
