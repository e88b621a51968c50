-- Debt and delinquency by number of lenders, at both year-ends.
SELECT period_end, lender_count, COUNT(*) AS borrower_count, AVG(debt) AS average_debt,
       SUM(CASE WHEN worst_days_past_due > 30 THEN 1 ELSE 0 END) * 100.0 / COUNT(*) AS delinquent_percent
  FROM (SELECT period_end, person_id, COUNT(DISTINCT bank_id) AS lender_count,
               SUM(balance) AS debt, MAX(days_past_due) AS worst_days_past_due
          FROM loan_snapshots
         WHERE period_end IN (DATE '2025-12-31', DATE '2026-12-31')
         GROUP BY period_end, person_id) borrowers
 GROUP BY period_end, lender_count
 ORDER BY period_end, lender_count;
