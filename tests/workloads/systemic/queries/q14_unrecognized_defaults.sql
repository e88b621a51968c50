-- Stage 1 loans to borrowers that another bank classifies as non-performing.
SELECT b.bank_id, COUNT(DISTINCT b.counterparty_id) AS borrowers, SUM(b.outstanding) AS exposure,
    SUM(b.provision) AS provisions
FROM loan_balances b
WHERE b.month_end = DATE '2026-12-31'
  AND b.stage = 1
  AND EXISTS (
      SELECT 1
      FROM (SELECT DISTINCT bank_id, counterparty_id FROM loan_balances
            WHERE month_end = DATE '2026-12-31' AND stage = 3) d
      WHERE d.counterparty_id = b.counterparty_id AND d.bank_id <> b.bank_id)
GROUP BY b.bank_id
ORDER BY b.bank_id;
