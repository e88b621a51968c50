-- Monthly use of credit by members of watchlisted groups, by credit quality step.
SELECT e.report_date, c.credit_quality_step, COUNT(DISTINCT c.group_id) AS group_count,
       SUM(e.drawn) AS drawn_total, ROUND(SUM(e.drawn) / SUM(e.drawn + e.undrawn), 4) AS utilization
  FROM exposures e
  JOIN counterparties c ON c.counterparty_id = e.counterparty_id
 WHERE c.group_id IN (SELECT group_id FROM client_groups WHERE is_watchlisted)
 GROUP BY e.report_date, c.credit_quality_step
 ORDER BY e.report_date, c.credit_quality_step NULLS LAST;
