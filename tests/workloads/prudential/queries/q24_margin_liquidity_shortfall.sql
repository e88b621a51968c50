-- Clients whose sight deposits in euros would not cover five times their peak daily margin call.
WITH peak AS (
    SELECT client_code, MAX(called) AS peak_call
    FROM (SELECT client_code, called_on, SUM(called_amount) AS called
          FROM margin_calls
          GROUP BY client_code, called_on) daily
    GROUP BY client_code
), cash AS (
    SELECT client_code, SUM(balance) AS available
    FROM deposits
    WHERE as_of = '2026-12-31' AND currency = 'EUR' AND deposit_type = 'current'
    GROUP BY client_code
)
SELECT e.sector, COUNT(*) AS client_count,
       SUM(CASE WHEN 5 * p.peak_call > COALESCE(c.available, 0) THEN 1 ELSE 0 END) AS shortfall_count,
       SUM(GREATEST(5 * p.peak_call - COALESCE(c.available, 0), 0)) AS shortfall
FROM peak p
JOIN entities e ON e.entity_code = p.client_code
LEFT OUTER JOIN cash c ON c.client_code = p.client_code
GROUP BY e.sector
ORDER BY shortfall DESC, e.sector;
