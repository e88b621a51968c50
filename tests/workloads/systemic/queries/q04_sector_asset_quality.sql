-- Asset quality and coverage by sector at the latest reporting date.
SELECT s.sector_name, COUNT(DISTINCT b.counterparty_id) AS borrowers, SUM(b.outstanding) AS exposure,
    SUM(b.outstanding) FILTER (WHERE b.stage = 3) / SUM(b.outstanding) AS npl_ratio,
    SUM(b.provision) FILTER (WHERE b.stage = 3)
        / NULLIF(SUM(b.outstanding) FILTER (WHERE b.stage = 3), 0) AS coverage_ratio
FROM loan_balances b
JOIN register r ON r.counterparty_id = b.counterparty_id
JOIN sectors s ON s.sector_code = r.sector_code
WHERE b.month_end = (SELECT MAX(month_end) FROM loan_balances)
GROUP BY s.sector_name
ORDER BY exposure DESC, s.sector_name;
