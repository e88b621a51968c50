-- query: distinct
SELECT DISTINCT diagnosis, is_urgent FROM visits;

-- query: distinct_key
SELECT DISTINCT patient_id FROM visits ORDER BY 1 DESC;

-- query: distinct_order_by_expression
SELECT DISTINCT days FROM visits ORDER BY -days;

-- query: distinct_on
SELECT DISTINCT ON (patient_id) patient_id, cost FROM visits ORDER BY patient_id, admitted DESC, cost;

-- query: union_all
SELECT patient_id, count(*) FROM (SELECT patient_id FROM visits UNION ALL SELECT patient_id FROM prescriptions) GROUP BY 1;

-- query: union
SELECT patient_id FROM visits UNION SELECT patient_id FROM prescriptions UNION SELECT parent_id FROM patients;

-- query: union_of_aggregates
SELECT 'visits', sum(cost) FROM visits UNION ALL SELECT 'doses', sum(dose) FROM prescriptions UNION ALL SELECT 'constant', 1.5;

-- query: union_with_public
SELECT code, count(*) FROM (SELECT code FROM diagnoses UNION ALL SELECT diagnosis FROM visits) GROUP BY 1;

-- query: union_by_name
SELECT count(days), count(dose), count(patient_id)
FROM (SELECT days, patient_id FROM visits UNION ALL BY NAME SELECT patient_id, dose FROM prescriptions);

-- query: intersect
SELECT patient_id FROM visits INTERSECT SELECT patient_id FROM prescriptions;

-- query: intersect_all
SELECT patient_id FROM visits INTERSECT ALL SELECT patient_id FROM prescriptions;

-- query: except
SELECT patient_id FROM visits EXCEPT SELECT patient_id FROM patients ORDER BY 1;

-- query: except_all
SELECT patient_id FROM visits EXCEPT ALL SELECT patient_id FROM prescriptions;

-- query: except_two_columns
SELECT count(*) FROM (SELECT patient_id, admitted FROM visits EXCEPT SELECT patient_id, issued FROM prescriptions);
