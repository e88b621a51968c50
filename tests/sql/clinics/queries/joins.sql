-- query: inner_lookup
SELECT p.region, count(*), sum(v.cost) FROM visits v JOIN patients p USING (patient_id) GROUP BY p.region;

-- query: inner_rows
SELECT v.site, v.visit_id, p.name FROM visits v JOIN patients p ON p.patient_id = v.patient_id ORDER BY 1, 2;

-- query: public_lookup
SELECT d.category, sum(v.cost * d.severity) FROM visits v JOIN diagnoses d ON d.code = v.diagnosis GROUP BY 1;

-- query: public_preserved
SELECT d.code, count(v.visit_id), sum(v.cost) FROM diagnoses d LEFT JOIN visits v ON d.code = v.diagnosis GROUP BY 1;

-- query: many_to_many_count
SELECT count(*) FROM visits v JOIN prescriptions r USING (patient_id);

-- query: many_to_many_sums
SELECT v.diagnosis, r.drug, count(*), sum(v.cost), sum(r.dose), sum(v.cost * r.dose), min(r.dose)
FROM visits v JOIN prescriptions r USING (patient_id) GROUP BY ALL;

-- query: many_to_many_rows
SELECT v.site, v.visit_id, r.drug, r.dose FROM visits v JOIN prescriptions r USING (patient_id);

-- query: many_to_many_residual
SELECT r.drug, count(*) FROM visits v JOIN prescriptions r ON r.patient_id = v.patient_id AND r.issued >= v.admitted
GROUP BY 1;

-- query: left_lookup
SELECT p.region, count(*), count(p.patient_id), sum(v.days) FROM visits v LEFT JOIN patients p USING (patient_id) GROUP BY 1;

-- query: left_one_to_many
SELECT p.patient_id, count(v.visit_id), sum(v.cost) FROM patients p LEFT JOIN visits v USING (patient_id) GROUP BY 1;

-- query: left_condition_on_both_sides
SELECT count(*), count(p.name) FROM visits v
LEFT JOIN patients p ON p.patient_id = v.patient_id AND p.birth_year < 1990 AND v.days > 1;

-- query: left_many_to_many
SELECT v.diagnosis, count(*), count(r.drug), sum(r.dose) FROM visits v LEFT JOIN prescriptions r USING (patient_id) GROUP BY 1;

-- query: left_constant_column
SELECT sum(x.one), count(*) FROM visits v
LEFT JOIN (SELECT patient_id, 1 AS one FROM patients) x USING (patient_id);

-- query: left_unmatched
SELECT count(*) FROM visits v LEFT JOIN patients p USING (patient_id) WHERE p.name IS NULL;

-- query: right
SELECT p.name, count(r.drug) FROM prescriptions r RIGHT JOIN patients p ON p.patient_id = r.patient_id GROUP BY 1;

-- query: full_unique_keys
SELECT patient_id, a.n, b.n FROM (SELECT patient_id, count(*) n FROM visits GROUP BY 1) a
FULL JOIN (SELECT patient_id, count(*) n FROM prescriptions GROUP BY 1) b USING (patient_id);

-- query: full_duplicate_keys
SELECT count(*), count(v.site), count(r.drug) FROM visits v FULL JOIN prescriptions r ON r.patient_id = v.patient_id;

-- query: full_lookup
SELECT p.region, count(*), sum(v.cost) FROM visits v FULL JOIN patients p ON p.patient_id = v.patient_id GROUP BY 1;

-- query: semi_keyword
SELECT count(*) FROM visits SEMI JOIN prescriptions USING (patient_id);

-- query: anti_keyword
SELECT count(*) FROM visits ANTI JOIN prescriptions USING (patient_id);

-- query: null_safe_key
SELECT count(*) FROM visits v JOIN prescriptions r ON v.patient_id IS NOT DISTINCT FROM r.patient_id;

-- query: composite_key
SELECT count(*), sum(r.dose) FROM visits v JOIN prescriptions r ON r.patient_id = v.patient_id AND r.issued = v.admitted;

-- query: computed_key
SELECT count(*) FROM visits v JOIN patients p ON p.patient_id = v.patient_id + 1;

-- query: key_types_differ
SELECT count(*) FROM visits v JOIN patients p ON p.patient_id = v.site;

-- query: self_other_owner
SELECT a.site, count(*), sum(b.cost) FROM visits a JOIN visits b ON a.patient_id = b.patient_id AND a.site <> b.site GROUP BY 1;

-- query: self_same_owner
SELECT count(*) FROM visits a JOIN visits b ON a.patient_id = b.patient_id AND a.site = b.site;

-- query: chain
SELECT parent.name, sum(v.cost) FROM visits v JOIN patients p USING (patient_id)
JOIN patients parent ON parent.patient_id = p.parent_id GROUP BY 1;

-- query: three_tables
SELECT p.region, r.drug, sum(v.days) FROM visits v, patients p, prescriptions r
WHERE v.patient_id = p.patient_id AND r.patient_id = p.patient_id GROUP BY ALL;

-- query: cross
SELECT count(*), sum(v.days * r.dose) FROM visits v, prescriptions r;

-- query: inequality
SELECT count(*) FROM visits v JOIN prescriptions r ON v.days > r.dose;

-- query: disjunction
SELECT count(*) FROM visits v JOIN patients p ON v.patient_id = p.patient_id OR v.patient_id = p.parent_id;

-- query: band_with_values
SELECT label, count(v.site) FROM (VALUES ('short', 0, 2), ('long', 3, 99), ('none', 100, 200)) b(label, low, high)
LEFT JOIN visits v ON v.days BETWEEN low AND high GROUP BY 1;

-- query: public_keys_with_private_column
SELECT x.is_name, count(*), count(v.n) FROM (SELECT diagnosis, count(*) n FROM visits GROUP BY 1) v
FULL JOIN (SELECT code, EXISTS (FROM patients WHERE length(name) = length(code)) AS is_name FROM diagnoses) x ON x.code = v.diagnosis
GROUP BY 1;

-- query: public_rows_with_private_column_in_union
SELECT code, count(*), count(x) FROM (
  SELECT code, EXISTS (FROM patients WHERE length(name) = length(code)) AS x FROM diagnoses
  UNION ALL SELECT diagnosis, is_urgent FROM visits) GROUP BY 1;

-- query: empty_inner
SELECT count(*), sum(amount) FROM visits JOIN recalls USING (patient_id);

-- query: empty_left
SELECT count(*), count(amount) FROM visits LEFT JOIN recalls USING (patient_id);
