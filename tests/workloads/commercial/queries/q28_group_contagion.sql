-- Stage 1 loans to companies in whose group another member defaulted in the last six months.
SELECT g.ownership_type, COUNT(DISTINCT g.group_id) AS group_count, COUNT(DISTINCT c.company_id) AS borrowers,
    SUM(e.drawn) AS stage1_loans
FROM company_groups g
JOIN companies c ON c.group_id = g.group_id
JOIN exposures e ON e.company_id = c.company_id AND e.month_end = DATE '2026-12-31' AND e.stage = 1
WHERE EXISTS (
    SELECT 1 FROM companies m JOIN default_events d ON d.company_id = m.company_id
    WHERE m.group_id = c.group_id AND m.company_id <> c.company_id AND d.defaulted_on >= DATE '2026-07-01')
GROUP BY g.ownership_type
ORDER BY g.ownership_type;
