-- IFRS 9 stage transitions during 2026. A NULL closing stage means derecognition.
SELECT o.stage AS opening_stage, c.stage AS closing_stage, COUNT(*) AS loan_count,
    SUM(o.outstanding) AS opening_amount,
    SUM(o.outstanding) / SUM(SUM(o.outstanding)) OVER (PARTITION BY o.stage) AS transition_rate
FROM loan_balances o
LEFT JOIN loan_balances c
    ON c.bank_id = o.bank_id AND c.loan_id = o.loan_id AND c.month_end = DATE '2026-12-31'
WHERE o.month_end = DATE '2025-12-31'
GROUP BY o.stage, c.stage
ORDER BY opening_stage, closing_stage NULLS LAST;
