-- The 50 highest ratios of net exposure to Tier 1 capital, per bank and group of connected clients.
SELECT e.bank_id, g.group_id, g.group_name, COUNT(DISTINCT e.counterparty_id) AS borrower_count,
       SUM(GREATEST(e.drawn + 0.5 * e.undrawn - e.eligible_collateral, 0)) AS net_exposure,
       100 * SUM(GREATEST(e.drawn + 0.5 * e.undrawn - e.eligible_collateral, 0)) / b.tier1_capital AS tier1_percent
  FROM exposures e
  JOIN counterparties c ON c.counterparty_id = e.counterparty_id
  JOIN client_groups g ON g.group_id = c.group_id
  JOIN bank_returns b ON b.bank_id = e.bank_id
 WHERE e.report_date = DATE '2026-12-31'
 GROUP BY e.bank_id, g.group_id, g.group_name, b.tier1_capital
 ORDER BY tier1_percent DESC, e.bank_id, g.group_id
 LIMIT 50;
