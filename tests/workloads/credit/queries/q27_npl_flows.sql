-- Monthly inflows to and cures from stage 3 in the second half of 2026.
WITH history AS (
    SELECT bank_id, month_end, stage, drawn_amount,
        lag(stage) OVER w AS previous_stage, lag(is_forborne) OVER w AS was_forborne
    FROM exposures
    WHERE month_end >= DATE '2026-06-30'
    WINDOW w AS (PARTITION BY bank_id, facility_id ORDER BY month_end)
)
SELECT bank_id, month_end,
    sum(if(previous_stage < 3 AND stage = 3, drawn_amount, 0)) AS inflow,
    sum(if(previous_stage < 3 AND stage = 3 AND was_forborne, drawn_amount, 0)) AS forborne_inflow,
    sum(if(previous_stage = 3 AND stage < 3, drawn_amount, 0)) AS cured,
    count_if(previous_stage = 1 AND stage = 3) AS direct_from_stage1_count
FROM history
WHERE previous_stage IS NOT NULL
GROUP BY ALL
ORDER BY bank_id, month_end;
