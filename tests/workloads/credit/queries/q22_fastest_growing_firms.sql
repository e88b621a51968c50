-- Firms whose debt at all banks grew by more than half in 2026: the 100 largest increases.
SELECT counterparty_id, c.name, s.sector_name,
    sum(drawn_amount) FILTER (WHERE month_end = DATE '2025-12-31') AS previous_debt,
    sum(drawn_amount) FILTER (WHERE month_end = DATE '2026-12-31') AS current_debt,
    current_debt - previous_debt AS increase
FROM exposures
JOIN counterparties c USING (counterparty_id)
JOIN sectors s USING (sector_code)
WHERE month_end IN (DATE '2025-12-31', DATE '2026-12-31')
GROUP BY counterparty_id, c.name, s.sector_name
HAVING previous_debt >= 100000 AND current_debt > 1.5 * previous_debt
ORDER BY increase DESC, counterparty_id
LIMIT 100;
