-- Default rate 6 to 12 months after a loan's first concession, for concessions of 2025.
WITH outcomes AS (
    SELECT f.bank_id, f.measure, f.forborne_amount,
           (SELECT MAX(s.days_past_due) FROM loan_snapshots s
             WHERE s.bank_id = f.bank_id AND s.loan_id = f.loan_id
               AND s.period_end BETWEEN f.grant_date + INTERVAL 6 MONTH AND f.grant_date + INTERVAL 12 MONTH) AS worst_days
      FROM forbearance_measures f
     WHERE f.grant_date < DATE '2026-01-01'
       AND f.grant_date = (SELECT MIN(g.grant_date) FROM forbearance_measures g
                            WHERE g.bank_id = f.bank_id AND g.loan_id = f.loan_id)
)
SELECT bank_id, measure, COUNT(*) AS loan_count, SUM(forborne_amount) AS amount,
       COUNT(CASE WHEN worst_days > 90 THEN 1 END) / COUNT(*) AS default_rate
  FROM outcomes
 GROUP BY bank_id, measure
 ORDER BY bank_id, measure;
