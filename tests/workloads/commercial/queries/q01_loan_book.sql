-- Commercial loan book and asset quality of each bank.
SELECT bank_id, count(*) AS facility_count, sum(drawn) AS total_drawn, sum(undrawn) AS total_undrawn,
    sum(allowance) AS allowances, sum(CASE WHEN stage = 3 THEN drawn ELSE 0 END) / sum(drawn) AS npl_ratio
FROM exposures
WHERE month_end = DATE '2026-12-31'
GROUP BY bank_id
ORDER BY bank_id;
