-- Year-end arrears of mortgages that were current a year earlier, by the increase of their rate.
SELECT CASE WHEN c.interest_rate <= o.interest_rate THEN '1: none'
            WHEN c.interest_rate - o.interest_rate < 1 THEN '2: below 1 point'
            ELSE '3: 1 point or more' END AS rate_increase,
       COUNT(*) AS mortgages, COUNT(DISTINCT c.borrower_id) AS borrower_count,
       ROUND(AVG(c.outstanding * (c.interest_rate - o.interest_rate)) / 1200, 2) AS extra_monthly_interest,
       ROUND(100.0 * COUNT(*) FILTER (WHERE c.days_past_due > 30) / COUNT(*), 2) AS arrears_pct
FROM credit_positions o
JOIN credit_positions c ON c.bank_id = o.bank_id AND c.contract_id = o.contract_id
WHERE o.month_end = DATE '2025-12-31' AND c.month_end = DATE '2026-12-31'
  AND o.product = 'mortgage' AND o.days_past_due = 0
GROUP BY 1
ORDER BY 1;
