-- Migration of contracts between IFRS 9 stages over the year, by rate type. A NULL closing stage means closed.
SELECT o.rate_type, o.ifrs_stage AS opening_stage, c.ifrs_stage AS closing_stage,
       COUNT(*) AS contracts, SUM(o.outstanding) AS opening_outstanding,
       SUM(COALESCE(c.provision, 0) - o.provision) AS provision_change
FROM credit_positions o
LEFT JOIN credit_positions c
       ON c.bank_id = o.bank_id AND c.contract_id = o.contract_id AND c.month_end = DATE '2026-12-31'
WHERE o.month_end = DATE '2025-12-31'
GROUP BY o.rate_type, o.ifrs_stage, c.ifrs_stage
ORDER BY o.rate_type, opening_stage, closing_stage NULLS LAST;
