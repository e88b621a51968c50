-- Clients that failed margin calls at two or more banks in the same week.
WITH weekly AS (
    SELECT client_code, date_trunc('week', called_on)::DATE AS week_start,
        sum(called_amount) AS failed_amount
    FROM margin_calls
    WHERE outcome = 'failed'
    GROUP BY 1, 2
    HAVING count(DISTINCT bank_id) > 1
)
SELECT e.entity_code, e.legal_name, e.rating, e.is_watchlisted, count(*) AS week_count,
    min(w.week_start) AS first_week, sum(w.failed_amount) AS total_failed,
    arg_max(w.failed_amount, w.week_start) AS latest_week_amount
FROM weekly w
JOIN entities e ON e.entity_code = w.client_code
GROUP BY ALL
ORDER BY total_failed DESC, e.entity_code
LIMIT 100;
