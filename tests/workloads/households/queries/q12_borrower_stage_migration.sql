-- Migration of each borrower's worst stage across banks during 2026. Closing stage 0 means repaid.
WITH opening AS (
    SELECT person_id, max(stage) AS stage, sum(provision) AS provision
    FROM loan_snapshots WHERE period_end = DATE '2025-12-31' GROUP BY person_id
), closing AS (
    SELECT person_id, max(stage) AS stage, sum(provision) AS provision
    FROM loan_snapshots WHERE period_end = DATE '2026-12-31' GROUP BY person_id
)
SELECT p.employment, o.stage AS opening_stage, coalesce(c.stage, 0) AS closing_stage,
    count(*) AS borrower_count, sum(coalesce(c.provision, 0) - o.provision) AS provision_change
FROM opening o
LEFT JOIN closing c ON c.person_id = o.person_id
JOIN persons p ON p.person_id = o.person_id
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
