-- Balances and provision coverage by bank and stage at year-end.
SELECT bank_id, stage, count(*) AS loan_count, sum(balance) AS gross_balance, sum(provision) AS provisions,
    round(100 * sum(provision) / sum(balance), 2) AS coverage_percent
FROM loan_snapshots
WHERE period_end = DATE '2026-12-31'
GROUP BY bank_id, stage
ORDER BY bank_id, stage;
