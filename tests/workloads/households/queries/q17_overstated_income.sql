-- Approved applications whose declared income exceeds the tax return by more than 30%.
SELECT a.bank_id, a.product, COUNT(*) AS approved_count,
       COUNT(*) - COUNT(t.person_id) AS unverifiable_count,
       SUM(CASE WHEN a.declared_income > 1.3 * t.gross_income THEN 1 ELSE 0 END) AS overstated_count,
       SUM(CASE WHEN a.declared_income > 1.3 * t.gross_income THEN a.requested_amount ELSE 0 END) AS overstated_volume
  FROM applications a
  LEFT OUTER JOIN tax_returns t ON t.person_id = a.person_id AND t.tax_year = 2025
 WHERE a.decision = 'approved'
 GROUP BY a.bank_id, a.product
 ORDER BY a.bank_id, a.product;
