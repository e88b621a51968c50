-- For each ordered pair of banks: the companies that borrow from both, and the first bank's credit to them.
WITH company_credit AS (
    SELECT p.bank_id, p.borrower_id, SUM(p.outstanding) AS amount
    FROM credit_positions p
    JOIN borrowers b ON b.borrower_id = p.borrower_id
    WHERE p.month_end = DATE '2026-12-31' AND b.borrower_type = 'company'
    GROUP BY p.bank_id, p.borrower_id
)
SELECT a.bank_id, o.bank_id AS other_bank_id, COUNT(*) AS common_borrowers, SUM(a.amount) AS common_credit
FROM company_credit a
JOIN company_credit o ON o.borrower_id = a.borrower_id AND o.bank_id <> a.bank_id
GROUP BY a.bank_id, o.bank_id
ORDER BY a.bank_id, other_bank_id;
