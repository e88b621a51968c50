-- Undrawn commitments and utilization at each quarter-end.
SELECT report_date, instrument, SUM(undrawn) AS undrawn_total,
       SUM(drawn) / NULLIF(SUM(drawn + undrawn), 0) AS utilization,
       COUNT(CASE WHEN drawn > 0.9 * (drawn + undrawn) THEN 1 END) AS above_90_percent_count
  FROM exposures
 WHERE instrument <> 'loan'
   AND EXTRACT(MONTH FROM report_date) IN (3, 6, 9, 12)
 GROUP BY report_date, instrument
 ORDER BY report_date, instrument;
