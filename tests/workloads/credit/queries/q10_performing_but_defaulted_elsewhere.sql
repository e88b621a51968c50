-- Loans reported as performing although another bank has the borrower in stage 3.
SELECT e.bank_id, e.stage,
       COUNT(DISTINCT e.counterparty_id) AS borrower_count,
       SUM(e.drawn_amount) AS loans,
       SUM(e.provision) AS provisions
FROM exposures e
WHERE e.month_end = DATE '2026-12-31'
  AND e.stage < 3
  AND EXISTS (SELECT 1
              FROM exposures other
              WHERE other.counterparty_id = e.counterparty_id
                AND other.bank_id <> e.bank_id
                AND other.month_end = DATE '2026-12-31'
                AND other.stage = 3)
GROUP BY e.bank_id, e.stage
ORDER BY e.bank_id, e.stage;
