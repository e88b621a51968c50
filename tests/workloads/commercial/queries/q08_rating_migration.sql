-- One-year migration matrix.
SELECT a.grade AS opening_grade, b.grade AS closing_grade, count(*) AS relationships,
    count(*) / sum(count(*)) OVER (PARTITION BY a.grade) AS transition_rate
FROM ratings a
JOIN ratings b ON b.bank_id = a.bank_id AND b.company_id = a.company_id
WHERE a.rated_on = DATE '2025-12-31' AND b.rated_on = DATE '2026-12-31'
GROUP BY a.grade, b.grade
ORDER BY opening_grade, closing_grade;
