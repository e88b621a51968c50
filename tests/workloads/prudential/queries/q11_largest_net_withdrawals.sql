-- The 50 legal entities with the largest net outflow in November, against their opening deposits.
WITH outflows AS (
    SELECT client_code, -sum(amount) AS net_outflow, -min(amount) AS largest_withdrawal
    FROM cash_flows
    WHERE settled_at >= TIMESTAMP '2026-11-01' AND settled_at < TIMESTAMP '2026-12-01'
    GROUP BY client_code
    HAVING sum(amount) < 0
)
SELECT e.entity_code, e.legal_name, e.sector, o.net_outflow, o.largest_withdrawal,
    (SELECT sum(d.balance * x.euro_rate)
     FROM deposits d JOIN fx_rates x USING (currency, as_of)
     WHERE d.client_code = o.client_code AND d.as_of = DATE '2026-10-31') AS opening_deposits
FROM outflows o
JOIN entities e ON e.entity_code = o.client_code
WHERE e.sector <> 'household'
ORDER BY o.net_outflow DESC, e.entity_code
LIMIT 50;
