-- Large flows of watchlisted or offshore clients whose due diligence is missing or overdue.
SELECT f.bank_id, month(f.settled_at) AS settled_month, count(*) AS flow_count,
    count(DISTINCT f.client_code) AS client_count, sum(abs(f.amount)) AS turnover
FROM cash_flows f
JOIN clients c USING (bank_id, client_code)
JOIN entities e ON e.entity_code = f.client_code
JOIN countries k USING (country_code)
WHERE abs(f.amount) >= 10000
    AND (e.is_watchlisted OR k.country_group = 'offshore')
    AND (c.reviewed_on IS NULL OR c.reviewed_on < DATE '2026-01-01')
GROUP BY ALL
ORDER BY f.bank_id, settled_month;
