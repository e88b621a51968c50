-- Performing loans to companies that have defaulted at another bank.
SELECT e.bank_id, e.stage, count(DISTINCT e.company_id) AS borrowers, sum(e.drawn) AS loans, sum(e.allowance) AS allowances
FROM exposures e
WHERE e.month_end = DATE '2026-12-31' AND e.stage < 3
  AND EXISTS (SELECT 1 FROM default_events d WHERE d.company_id = e.company_id AND d.bank_id <> e.bank_id)
GROUP BY e.bank_id, e.stage
ORDER BY e.bank_id, e.stage;
