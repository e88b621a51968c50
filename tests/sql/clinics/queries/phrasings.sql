-- query: key_of_local_full_join
SELECT region, count(*), sum(a.days), sum(b.days)
FROM (FROM visits WHERE is_urgent) a FULL JOIN (FROM visits WHERE days > 1) b USING (site, visit_id, patient_id)
LEFT JOIN patients USING (patient_id) GROUP BY ALL;

-- query: union_with_looked_up_key
SELECT name, sum(amount) FROM (
    SELECT patient_id id, dose amount FROM prescriptions
    UNION ALL SELECT parent_id, days FROM visits JOIN patients USING (patient_id)
    UNION ALL SELECT patient_id, days FROM visits)
LEFT JOIN patients ON patient_id = id GROUP BY ALL;

-- query: lookup_inside_not_exists
SELECT site, count(*) FROM visits v WHERE NOT EXISTS (
    FROM visits w JOIN patients USING (patient_id) WHERE w.site = v.site AND w.visit_id = v.days AND region = 'coast')
GROUP BY ALL;

-- query: latest_row_after_lookup
SELECT region, count(*), sum(days) FROM (
    FROM visits v JOIN patients USING (patient_id)
    QUALIFY row_number() OVER (PARTITION BY site, v.patient_id ORDER BY days DESC) = 1)
GROUP BY ALL;

-- query: largest_rows_with_names
SELECT site, visit_id, cost, name FROM visits LEFT JOIN patients USING (patient_id)
ORDER BY cost DESC, site, visit_id LIMIT 3 OFFSET 1;

-- query: every_category_with_two_left_joins
SELECT category, count(visit_id), count(region)
FROM diagnoses LEFT JOIN visits ON diagnosis = code LEFT JOIN patients USING (patient_id) GROUP BY ALL;

-- query: names_by_an_equal_key
SELECT q.patient_id, q.name, sum(days) total
FROM visits v JOIN patients p USING (patient_id) JOIN patients q ON q.patient_id = p.patient_id
WHERE p.birth_year > 1900 GROUP BY ALL ORDER BY total DESC, q.patient_id LIMIT 2;
