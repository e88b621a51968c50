-- The cost of company credit by company size and number of lenders; 4 means four or more.
WITH companies AS (
    SELECT p.borrower_id, b.size_class, COUNT(DISTINCT p.bank_id) AS bank_count,
           SUM(p.outstanding) AS debt, SUM(p.outstanding * p.interest_rate) AS weighted_rate
    FROM credit_positions p
    JOIN borrowers b ON b.borrower_id = p.borrower_id
    WHERE p.month_end = DATE '2026-12-31' AND b.borrower_type = 'company'
    GROUP BY p.borrower_id, b.size_class
)
SELECT size_class, LEAST(bank_count, 4) AS lender_count, COUNT(*) AS company_count, SUM(debt) AS total_debt,
       ROUND(SUM(weighted_rate) / NULLIF(SUM(debt), 0), 3) AS average_rate
FROM companies
GROUP BY 1, 2
ORDER BY 1, 2;
