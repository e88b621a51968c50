-- Companies whose largest lender changed over the year, by size.
WITH main_banks AS (
    SELECT month_end, borrower_id, bank_id
    FROM credit_positions
    WHERE month_end IN (DATE '2025-12-31', DATE '2026-12-31')
    GROUP BY month_end, borrower_id, bank_id
    QUALIFY ROW_NUMBER() OVER (PARTITION BY month_end, borrower_id ORDER BY SUM(outstanding) DESC, bank_id) = 1
)
SELECT b.size_class, COUNT(*) AS companies, SUM(CASE WHEN c.bank_id <> o.bank_id THEN 1 ELSE 0 END) AS switchers
FROM main_banks o
JOIN main_banks c ON c.borrower_id = o.borrower_id
JOIN borrowers b ON b.borrower_id = o.borrower_id
WHERE o.month_end = DATE '2025-12-31' AND c.month_end = DATE '2026-12-31' AND b.borrower_type = 'company'
GROUP BY b.size_class
ORDER BY b.size_class;
