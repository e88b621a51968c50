-- Quarterly rejection rates by borrower type and by the bank's Tier 1 ratio at the start of the year.
SELECT EXTRACT(QUARTER FROM q.decision_date) AS decision_quarter, b.borrower_type,
       CASE WHEN s.tier1_capital / s.risk_weighted_assets < 0.14 THEN 'below 14%' ELSE '14% or more' END AS tier1_band,
       COUNT(*) AS requests, SUM(q.requested_amount) AS requested_volume,
       ROUND(100 * AVG(CASE WHEN q.is_granted THEN 0 ELSE 1 END), 2) AS rejection_pct
FROM loan_requests q
JOIN balance_sheets s ON s.bank_id = q.bank_id AND s.month_end = DATE '2025-12-31'
JOIN borrowers b ON b.borrower_id = q.borrower_id
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
