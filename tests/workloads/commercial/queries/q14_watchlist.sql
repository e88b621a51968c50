-- The largest borrowers with a covenant breach and a weak rating that have not defaulted anywhere.
WITH flagged AS (
    (SELECT company_id FROM covenant_tests WHERE outcome = 'breached' AND tested_on >= DATE '2026-09-30'
     INTERSECT
     SELECT company_id FROM ratings WHERE rated_on = DATE '2026-12-31' AND grade >= 9)
    EXCEPT
    SELECT company_id FROM default_events
)
SELECT c.company_id, c.company_name, c.sector_code, SUM(e.drawn) AS loans, MAX(e.days_past_due) AS worst_arrears
FROM companies c JOIN exposures e ON e.company_id = c.company_id
WHERE e.month_end = DATE '2026-12-31' AND c.company_id IN (SELECT company_id FROM flagged)
GROUP BY c.company_id, c.company_name, c.sector_code
ORDER BY loans DESC, c.company_id
LIMIT 100;
