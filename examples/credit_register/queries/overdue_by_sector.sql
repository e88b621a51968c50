-- For the office: the overdue share of all banks' lending.
SELECT sector, round(100 * sum(overdue) / sum(drawn), 1) AS overdue_percent
FROM reportable_loans
GROUP BY sector
ORDER BY sector;
