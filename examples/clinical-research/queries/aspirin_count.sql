-- How many patients with heart disease were prescribed aspirin on or after the day of the diagnosis, at either hospital?
SELECT COUNT(DISTINCT d.patient_id) AS patient_count
FROM diagnoses d
JOIN medications m ON m.patient_id = d.patient_id
WHERE d.diagnosis = 'heart disease'
  AND m.medication = 'aspirin'
  AND d.diagnosed_on <= m.prescribed_on;
