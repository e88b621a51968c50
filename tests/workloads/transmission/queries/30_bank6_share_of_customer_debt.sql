-- For bank6: its customers' debt at bank6 and at all other banks, by product and length of the relationship.
SELECT p.product,
       CASE WHEN r.relationship_start <= DATE '2016-12-31' THEN '10 years or more' ELSE 'under 10 years' END AS relationship_length,
       SUM(CASE WHEN p.bank_id = 6 THEN p.outstanding ELSE 0 END) AS own_outstanding,
       SUM(CASE WHEN p.bank_id <> 6 THEN p.outstanding ELSE 0 END) AS other_outstanding
FROM borrower_ratings r
JOIN credit_positions p ON p.borrower_id = r.borrower_id
WHERE r.bank_id = 6 AND p.month_end = DATE '2026-12-31'
GROUP BY 1, 2
ORDER BY 1, 2;
