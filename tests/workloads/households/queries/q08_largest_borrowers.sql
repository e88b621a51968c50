-- The 100 most indebted persons.
SELECT p.person_id, p.full_name, d.district_name, sum(s.balance) AS debt,
    count(DISTINCT s.bank_id) AS lender_count, max(s.stage) AS worst_stage
FROM loan_snapshots s
JOIN persons p ON p.person_id = s.person_id
JOIN districts d ON d.district_code = p.district_code
WHERE s.period_end = DATE '2026-12-31'
GROUP BY p.person_id, p.full_name, d.district_name
ORDER BY debt DESC, p.person_id
LIMIT 100;
