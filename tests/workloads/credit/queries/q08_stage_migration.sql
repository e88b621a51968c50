-- IFRS 9 stage transfers during 2026. Stage 0 denotes a new or a derecognized facility.
WITH opening AS (
    SELECT bank_id, facility_id, stage, drawn_amount, provision
    FROM exposures WHERE month_end = DATE '2025-12-31'
), closing AS (
    SELECT bank_id, facility_id, stage, drawn_amount, provision
    FROM exposures WHERE month_end = DATE '2026-12-31'
)
SELECT coalesce(o.stage, 0) AS from_stage, coalesce(c.stage, 0) AS to_stage,
    count(*) AS facility_count,
    sum(o.drawn_amount) AS opening_loans, sum(c.drawn_amount) AS closing_loans,
    sum(coalesce(c.provision, 0) - coalesce(o.provision, 0)) AS provision_change
FROM opening o
FULL JOIN closing c ON c.bank_id = o.bank_id AND c.facility_id = o.facility_id
GROUP BY 1, 2
ORDER BY 1, 2;
