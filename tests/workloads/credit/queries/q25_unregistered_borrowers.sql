-- Data quality: exposures to borrowers that are missing from the office's register.
SELECT e.bank_id, count(DISTINCT e.counterparty_id) AS borrower_count,
    count(*) AS facility_count, sum(e.drawn_amount) AS loans
FROM exposures e
WHERE e.month_end = DATE '2026-12-31'
    AND NOT EXISTS (SELECT 1 FROM counterparties c WHERE c.counterparty_id = e.counterparty_id)
GROUP BY e.bank_id
ORDER BY e.bank_id;
