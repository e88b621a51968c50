-- The 25 private employers whose staff owe the most.
SELECT e.employer_id, e.employer_name, e.industry, count(DISTINCT p.household_id) AS household_count,
    sum(s.balance) AS staff_debt, coalesce(sum(s.balance) FILTER (WHERE s.stage > 1), 0) AS stage_2_and_3_debt
FROM employers e
JOIN persons p USING (employer_id)
JOIN loan_snapshots s USING (person_id)
WHERE s.period_end = DATE '2026-12-31' AND e.industry != 'government'
GROUP BY ALL
ORDER BY staff_debt DESC, e.employer_id
LIMIT 25;
