-- One-year migration matrix of internal grades.
SELECT p.grade AS from_grade, c.grade AS to_grade, COUNT(*) AS relationships,
    ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (PARTITION BY p.grade), 2) AS row_percent
FROM internal_ratings p
INNER JOIN internal_ratings c ON c.bank_id = p.bank_id AND c.counterparty_id = p.counterparty_id
WHERE p.rated_on = DATE '2025-12-31' AND c.rated_on = DATE '2026-12-31'
GROUP BY p.grade, c.grade
ORDER BY from_grade, to_grade;
