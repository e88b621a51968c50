-- The 100 largest borrowers of the banking system.
SELECT r.counterparty_id, r.name, r.country_code, coalesce(r.rating, 'NR') AS external_rating,
    sum(b.outstanding) AS exposure, count(DISTINCT b.bank_id) AS lender_count
FROM loan_balances b
JOIN register r USING (counterparty_id)
WHERE b.month_end = DATE '2026-12-31'
GROUP BY r.counterparty_id, r.name, r.country_code, r.rating
ORDER BY exposure DESC, r.counterparty_id
LIMIT 100;
