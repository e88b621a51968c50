-- Loan book, non-performing ratio and provisions of each bank at year-end.
SELECT bank_id, count(*) AS loan_count, sum(outstanding) AS gross_loans, sum(provision) AS provisions,
    round(100 * sum(CASE WHEN stage = 3 THEN outstanding ELSE 0 END) / sum(outstanding), 2) AS npl_percent
FROM loan_balances
WHERE month_end = DATE '2026-12-31'
GROUP BY bank_id
ORDER BY bank_id;
