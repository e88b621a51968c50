-- What is the average credit score in each postal code? Areas with fewer than three scores are left out.
SELECT r.postal_code, COUNT(*) AS score_count, ROUND(AVG(s.score), 1) AS average_score
FROM residents r
JOIN scores s ON s.person_id = r.person_id
GROUP BY r.postal_code
HAVING COUNT(*) >= 3
ORDER BY r.postal_code;
