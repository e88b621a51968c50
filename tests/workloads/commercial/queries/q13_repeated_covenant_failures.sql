-- New, repeated and cured covenant failures by quarter.
WITH history AS (
    SELECT bank_id, tested_on, outcome,
        lag(outcome) OVER (PARTITION BY bank_id, facility_id, covenant_type ORDER BY tested_on) AS previous_outcome
    FROM covenant_tests
)
SELECT bank_id, tested_on, count(*) AS tests,
    count(*) FILTER (WHERE outcome <> 'passed' AND previous_outcome = 'passed') AS new_failures,
    count(*) FILTER (WHERE outcome = 'waived' AND previous_outcome = 'waived') AS repeated_waivers,
    count(*) FILTER (WHERE outcome = 'passed' AND previous_outcome <> 'passed') AS cures
FROM history
WHERE previous_outcome IS NOT NULL
GROUP BY bank_id, tested_on
ORDER BY bank_id, tested_on;
