-- For clients who at least halved their euro deposits at bank 5 in November: the change elsewhere.
WITH movement AS (
    SELECT bank_id, client_code,
           SUM(CASE WHEN as_of = '2026-10-31' THEN balance ELSE 0 END) AS october,
           SUM(CASE WHEN as_of = '2026-11-30' THEN balance ELSE 0 END) AS november
    FROM deposits
    WHERE currency = 'EUR' AND as_of IN ('2026-10-31', '2026-11-30')
    GROUP BY bank_id, client_code
)
SELECT destination.bank_id, COUNT(*) AS client_count,
       SUM(origin.october - origin.november) AS withdrawn_from_bank5,
       SUM(destination.november - destination.october) AS change_at_destination
FROM movement origin
JOIN movement destination ON destination.client_code = origin.client_code
WHERE origin.bank_id = 5 AND destination.bank_id <> 5
  AND origin.october > 0 AND origin.november <= 0.5 * origin.october
GROUP BY destination.bank_id
ORDER BY destination.bank_id;
