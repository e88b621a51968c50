-- Mortgage borrowers and co-borrowers with a missed installment or an exceeded limit in the
-- fourth quarter, and no concession from any bank.
WITH unassisted AS (
    ((SELECT person_id FROM loans WHERE product = 'mortgage'
      UNION
      SELECT co_borrower_id FROM mortgages WHERE co_borrower_id IS NOT NULL)
     INTERSECT
     (SELECT person_id FROM installments WHERE due_date >= DATE '2026-10-01' AND amount_paid < amount_due
      UNION
      SELECT person_id FROM revolving_credit WHERE period_end >= DATE '2026-10-01' AND used_amount > credit_limit))
    EXCEPT
    SELECT person_id FROM forbearance_measures
)
SELECT COALESCE(p.employment, 'unregistered') AS employment_status, COUNT(*) AS person_count
  FROM unassisted u LEFT JOIN persons p ON p.person_id = u.person_id
 GROUP BY 1
 ORDER BY 1;
