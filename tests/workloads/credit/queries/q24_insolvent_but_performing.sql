-- The largest fully performing relationships with borrowers that filed over 90 days ago.
SELECT e.bank_id, c.counterparty_id, c.name, c.insolvency_filed_on,
       SUM(e.drawn_amount) AS loans, SUM(e.provision) AS provisions
FROM counterparties c, exposures e
WHERE c.counterparty_id = e.counterparty_id
  AND e.month_end = DATE '2026-12-31'
  AND c.insolvency_filed_on < e.month_end - INTERVAL 90 DAY
GROUP BY e.bank_id, c.counterparty_id, c.name, c.insolvency_filed_on
HAVING MAX(e.stage) < 3
ORDER BY loans DESC, e.bank_id, c.counterparty_id
LIMIT 200;
