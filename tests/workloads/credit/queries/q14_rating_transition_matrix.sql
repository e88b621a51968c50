-- One-year transition matrix of internal ratings, pooled over the banks.
SELECT a.grade AS from_grade, b.grade AS to_grade, COUNT(*) AS obligor_count,
       ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (PARTITION BY a.grade), 2) AS transition_pct
FROM internal_ratings a
JOIN internal_ratings b ON a.bank_id = b.bank_id AND a.counterparty_id = b.counterparty_id
WHERE a.quarter_end = '2025-12-31' AND b.quarter_end = '2026-12-31'
GROUP BY a.grade, b.grade
ORDER BY from_grade, to_grade;
