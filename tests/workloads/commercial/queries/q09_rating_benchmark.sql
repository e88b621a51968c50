-- Agreement of each pair of banks on their common customers.
SELECT a.bank_id AS first_bank, b.bank_id AS second_bank, COUNT(*) AS common_customers,
    AVG(a.grade - b.grade) AS mean_grade_difference, CORR(a.grade, b.grade) AS grade_correlation,
    COUNT(*) FILTER (WHERE ABS(a.grade - b.grade) >= 3) AS material_differences
FROM ratings a
JOIN ratings b ON a.company_id = b.company_id AND a.rated_on = b.rated_on AND a.bank_id < b.bank_id
WHERE a.rated_on = DATE '2026-12-31'
GROUP BY a.bank_id, b.bank_id
HAVING COUNT(*) >= 10
ORDER BY 1, 2;
