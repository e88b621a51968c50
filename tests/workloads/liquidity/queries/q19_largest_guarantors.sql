-- Indirect exposure under the substitution approach: the 40 largest guarantors.
SELECT g.guarantor_id, c.legal_name, c.credit_quality_step,
       COUNT(DISTINCT e.counterparty_id) AS obligor_count,
       SUM(LEAST(g.guaranteed_amount, e.drawn)) AS indirect_exposure
  FROM guarantees g
  JOIN exposures e ON e.bank_id = g.bank_id AND e.facility_id = g.facility_id AND e.report_date = DATE '2026-12-31'
  LEFT JOIN counterparties c ON c.counterparty_id = g.guarantor_id
 GROUP BY g.guarantor_id, c.legal_name, c.credit_quality_step
 ORDER BY indirect_exposure DESC, g.guarantor_id
 LIMIT 40;
