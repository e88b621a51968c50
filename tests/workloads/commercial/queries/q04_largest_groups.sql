-- The 50 largest groups: loans, trade finance at a 50% conversion factor, and derivatives netted per bank.
WITH positions AS (
    SELECT bank_id, company_id, drawn + undrawn AS amount FROM exposures WHERE month_end = DATE '2026-12-31'
    UNION ALL
    SELECT bank_id, company_id, 0.5 * face_amount FROM trade_instruments WHERE issued_on + tenor_days > DATE '2026-12-31'
    UNION ALL
    SELECT bank_id, company_id, greatest(sum(market_value), 0) FROM hedge_valuations
    WHERE month_end = DATE '2026-12-31' GROUP BY bank_id, company_id
)
SELECT g.group_id, g.group_name, sum(p.amount) AS total_exposure,
    count(DISTINCT p.company_id) AS borrowing_members, count(DISTINCT p.bank_id) AS lenders
FROM positions p
JOIN companies c ON c.company_id = p.company_id
JOIN company_groups g ON g.group_id = c.group_id
GROUP BY g.group_id, g.group_name
ORDER BY total_exposure DESC, g.group_id
LIMIT 50;
