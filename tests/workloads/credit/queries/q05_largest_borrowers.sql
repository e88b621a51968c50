-- The 100 largest borrowers of the banking system in the latest submission.
SELECT c.counterparty_id, c.name, c.segment,
       SUM(e.drawn_amount + e.undrawn_amount) AS total_exposure,
       COUNT(DISTINCT e.bank_id) AS lender_count,
       MAX(e.stage) AS worst_stage
FROM exposures e
INNER JOIN counterparties c ON e.counterparty_id = c.counterparty_id
WHERE e.month_end = (SELECT MAX(month_end) FROM exposures)
GROUP BY c.counterparty_id, c.name, c.segment
ORDER BY total_exposure DESC, c.counterparty_id
LIMIT 100;
