-- Credit demand and the rejection rate, by month and segment.
SELECT MONTH(a.application_date) AS application_month, p.segment, COUNT(*) AS application_count,
       SUM(a.requested_amount) AS demand,
       AVG(CASE WHEN a.decision = 'rejected' THEN 1.0 ELSE 0.0 END) AS rejection_rate
  FROM applications a, products p
 WHERE p.product = a.product AND a.decision <> 'withdrawn'
 GROUP BY 1, 2
 ORDER BY 1, 2;
