-- Each bank's non-performing ratio and provision coverage at the quarter ends.
SELECT k.bank_name, p.month_end, SUM(p.outstanding) AS total_outstanding,
       ROUND(100 * SUM(CASE WHEN p.ifrs_stage = 3 THEN p.outstanding ELSE 0 END) / SUM(p.outstanding), 2) AS npl_pct,
       ROUND(100 * SUM(p.provision) FILTER (WHERE p.ifrs_stage = 3)
             / NULLIF(SUM(p.outstanding) FILTER (WHERE p.ifrs_stage = 3), 0), 2) AS coverage_pct
FROM credit_positions p
JOIN banks k ON k.bank_id = p.bank_id
WHERE EXTRACT(MONTH FROM p.month_end) IN (3, 6, 9, 12)
GROUP BY k.bank_name, p.month_end
ORDER BY k.bank_name, p.month_end;
