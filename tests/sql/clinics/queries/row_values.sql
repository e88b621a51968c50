-- query: count_distinct
SELECT count(DISTINCT (patient_id, diagnosis)), count(DISTINCT (site, patient_id)), count(*) FROM visits;

-- query: count_distinct_grouped
SELECT year(admitted), sum(cost), count(DISTINCT diagnosis), count(DISTINCT (patient_id, days > 1)) FILTER (is_urgent)
FROM visits GROUP BY 1;

-- query: count_distinct_correlated
SELECT patient_id, (SELECT count(DISTINCT (diagnosis, cost)) FROM visits v WHERE v.patient_id = p.patient_id) FROM patients p;

-- query: count_distinct_empty_input
SELECT count(DISTINCT (patient_id, amount)) FROM recalls;

-- query: count_distinct_rollup
-- expect import refusal: several grouping sets
SELECT site, count(DISTINCT (patient_id, days)) FROM visits GROUP BY ROLLUP (site);

-- query: comparisons
SELECT site, visit_id, (patient_id, cost) = (3, NULL), (patient_id, cost) <> (1, 100), (patient_id, cost) < (3, 5.555),
  (patient_id, cost) <= (1, 100), (diagnosis, patient_id) > ('flu', 1), (cost, days) >= (NULL, 2)
FROM visits;

-- query: comparison_in_filter
SELECT site, visit_id FROM visits WHERE (patient_id, cost) > (2, 1800);

-- query: equality_in_filter
SELECT site, visit_id FROM visits WHERE (patient_id, diagnosis) = (NULL, 'flu');

-- query: in_list
SELECT site, visit_id, (patient_id, diagnosis) NOT IN ((1, 'flu'), (4, NULL))
FROM visits WHERE (patient_id, days) IN ((1, 2), (NULL, 4), (4, 0), (2, 9.0));

-- query: long_in_list
SELECT site, visit_id, (patient_id, days) IN ((1, 2), (NULL, 4), (4, 0), (2, 9), (3, 3), (5, 0), (6, NULL)) FROM visits;

-- query: comparison_on_shares
SELECT patient_id, (count(*), sum(cost)) >= (2, 400), (count(*), sum(cost)) IN ((2, NULL), (2, 0)) FROM visits GROUP BY 1;

-- query: join_equality
SELECT count(*), sum(dose) FROM visits v JOIN prescriptions r ON (v.patient_id, year(v.admitted)) = (r.patient_id, year(r.issued));

-- query: join_inequality
SELECT count(*) FROM visits v JOIN prescriptions r ON (v.patient_id, v.cost) < (r.patient_id, r.dose);

-- query: order_against_any_and_all
SELECT patient_id, (parent_id, patient_id) < ANY (SELECT patient_id, dose FROM prescriptions WHERE patient_id < 3),
       (parent_id, patient_id) >= ALL (SELECT patient_id, dose FROM prescriptions WHERE drug = 'statin')
FROM patients;
