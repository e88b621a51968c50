-- Volume of new company loans and their spread over the policy rate, by month and company size.
SELECT p.month_end, b.size_class, COUNT(*) AS new_contracts, SUM(p.outstanding) AS volume,
       ROUND(SUM(p.outstanding * (p.interest_rate - m.policy_rate)) / NULLIF(SUM(p.outstanding), 0), 3) AS average_spread
FROM credit_positions p
JOIN policy_rates m ON m.month_end = p.month_end
JOIN borrowers b ON b.borrower_id = p.borrower_id
WHERE p.start_date >= DATE_TRUNC('month', p.month_end) AND p.product IN ('term_loan', 'commercial_mortgage')
GROUP BY p.month_end, b.size_class
ORDER BY p.month_end, b.size_class;
