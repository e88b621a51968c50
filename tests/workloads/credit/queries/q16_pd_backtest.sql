-- PD at the end of 2025 against the observed rate of default, at any bank, during 2026.
WITH defaulted AS (
    SELECT DISTINCT counterparty_id
    FROM exposures
    WHERE stage = 3 AND month_end >= DATE '2026-01-01'
)
SELECT r.bank_id, r.grade, s.label, count(*) AS obligor_count,
    count(d.counterparty_id) AS default_count,
    sum(r.pd) AS expected_default_count,
    round(count(d.counterparty_id) / count(*), 4) AS observed_default_rate,
    s.benchmark_pd
FROM internal_ratings r
JOIN rating_scale s ON s.grade = r.grade
LEFT JOIN defaulted d ON d.counterparty_id = r.counterparty_id
WHERE r.quarter_end = DATE '2025-12-31' AND r.grade < 10
GROUP BY r.bank_id, r.grade, s.label, s.benchmark_pd
ORDER BY r.bank_id, r.grade;
