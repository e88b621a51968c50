-- Stage 1 loans without forbearance whose borrower is non-performing at another bank.
SELECT s.bank_id, COUNT(*) AS loan_count, SUM(s.balance) AS debt, SUM(s.provision) AS provisions
  FROM loan_snapshots s
 WHERE s.period_end = DATE '2026-12-31'
   AND s.stage = 1
   AND EXISTS (SELECT 1 FROM loan_snapshots o
                WHERE o.person_id = s.person_id AND o.period_end = s.period_end
                  AND o.bank_id <> s.bank_id AND o.stage = 3)
   AND NOT EXISTS (SELECT 1 FROM forbearance_measures f WHERE f.bank_id = s.bank_id AND f.loan_id = s.loan_id)
 GROUP BY s.bank_id
 ORDER BY s.bank_id;
