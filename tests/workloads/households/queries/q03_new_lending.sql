-- New lending and its price, by quarter and product.
SELECT CAST(DATE_TRUNC('quarter', origination_date) AS DATE) AS quarter_start, product,
       COUNT(*) AS loan_count, SUM(original_amount) AS volume, AVG(term_months) AS average_term,
       SUM(original_amount * annual_rate) / SUM(original_amount) AS weighted_rate
  FROM loans
 WHERE YEAR(origination_date) >= 2025
 GROUP BY 1, 2
 ORDER BY 1, 2;
