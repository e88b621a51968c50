-- query: at_or_before
SELECT site, visit_id, r.*
FROM visits v ASOF JOIN (SELECT patient_id, issued, max(dose) AS dose, min(drug) AS drug FROM prescriptions GROUP BY 1, 2) r
  ON v.patient_id = r.patient_id AND v.admitted >= r.issued;

-- query: before
SELECT site, visit_id, r.*
FROM visits v ASOF LEFT JOIN (SELECT patient_id, issued, max(dose) AS dose, min(drug) AS drug FROM prescriptions GROUP BY 1, 2) r
  ON v.patient_id = r.patient_id AND r.issued < v.admitted;

-- query: at_or_after
SELECT site, visit_id, r.*
FROM visits v ASOF LEFT JOIN (SELECT patient_id, issued, max(dose) AS dose, min(drug) AS drug FROM prescriptions GROUP BY 1, 2) r
  ON v.admitted <= r.issued AND v.patient_id = r.patient_id;

-- query: after
SELECT site, visit_id, r.*
FROM visits v ASOF JOIN (SELECT patient_id, issued, max(dose) AS dose, min(drug) AS drug FROM prescriptions GROUP BY 1, 2) r
  ON v.patient_id = r.patient_id AND v.admitted < r.issued;

-- query: null_order_keys_and_ties
SELECT site, visit_id, r.dose FROM visits v ASOF LEFT JOIN prescriptions r ON v.cost >= r.dose;

-- query: null_order_keys_descending
SELECT site, visit_id, r.dose FROM visits v ASOF LEFT JOIN prescriptions r ON v.cost < r.dose;

-- query: using_aggregated
SELECT drug, count(*), avg(v.days)
FROM (SELECT patient_id, days, admitted AS issued FROM visits) v
  ASOF JOIN (SELECT patient_id, issued, max(dose) AS dose, min(drug) AS drug FROM prescriptions GROUP BY 1, 2) r USING (patient_id, issued)
GROUP BY 1;

-- query: filter_on_right_side
SELECT site, visit_id, r.*
FROM visits v ASOF JOIN (SELECT patient_id, issued, max(dose) AS dose, min(drug) AS drug FROM prescriptions GROUP BY 1, 2) r
  ON v.patient_id = r.patient_id AND v.admitted >= r.issued
WHERE r.dose > 50;

-- query: public_right_side
SELECT code, count(*) FROM visits v ASOF LEFT JOIN diagnoses d ON v.days >= d.severity GROUP BY 1;

-- query: empty_right_side
SELECT count(*), count(amount) FROM visits v ASOF LEFT JOIN recalls r ON v.patient_id >= r.patient_id;

-- query: empty_left_side
SELECT count(*) FROM recalls r ASOF JOIN visits v ON r.amount >= v.cost;

-- query: full
-- expect import refusal: ASOF FULL JOIN
SELECT count(*) FROM visits v ASOF FULL JOIN prescriptions r ON v.admitted >= r.issued;

-- query: not_equal
-- expect import refusal: ASOF JOIN condition
SELECT count(*) FROM visits v ASOF JOIN prescriptions r ON v.admitted >= r.issued AND v.days <> r.dose;

-- query: not_distinct
-- expect import refusal: ASOF JOIN condition
SELECT count(*) FROM visits v ASOF JOIN prescriptions r ON v.admitted >= r.issued AND v.patient_id IS NOT DISTINCT FROM r.patient_id;

-- query: left_side_predicate
-- expect import refusal: does not compare the two sides
SELECT count(*) FROM visits v ASOF LEFT JOIN prescriptions r ON v.admitted >= r.issued AND v.days > 1;
