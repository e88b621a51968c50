-- Uncleared trades with clients from which the bank called no margin in December.
SELECT d.bank_id, c.investor_class, COUNT(DISTINCT d.client_code) AS client_count,
       SUM(d.notional) AS gross_notional, SUM(d.fair_value) AS net_fair_value
FROM derivatives d
JOIN clients c ON c.bank_id = d.bank_id AND c.client_code = d.client_code
WHERE d.is_cleared = FALSE
  AND NOT EXISTS (SELECT *
                  FROM margin_calls m
                  WHERE m.bank_id = d.bank_id AND m.client_code = d.client_code
                    AND m.called_on >= '2026-12-01')
GROUP BY d.bank_id, c.investor_class
ORDER BY d.bank_id, c.investor_class;
