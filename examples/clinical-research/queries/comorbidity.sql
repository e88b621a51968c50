-- Which ten other diagnoses are most frequent among the cohort's patients?
SELECT diagnosis, COUNT(*) AS diagnosis_count
FROM diagnoses
WHERE patient_id IN (SELECT patient_id FROM cohort)
  AND diagnosis <> 'c. difficile'
GROUP BY diagnosis
ORDER BY diagnosis_count DESC, diagnosis
LIMIT 10;
