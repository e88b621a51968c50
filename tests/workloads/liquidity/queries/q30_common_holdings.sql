-- Unencumbered securities that two banks would both sell under stress.
WITH positions AS (
    SELECT bank_id, isin, sum(market_value) AS amount FROM holdings WHERE NOT is_encumbered GROUP BY bank_id, isin
)
SELECT a.bank_id AS first_bank_id, b.bank_id AS second_bank_id, k.hqla_level,
    count(*) AS common_security_count, sum(least(a.amount, b.amount)) AS common_amount
FROM positions a
JOIN positions b ON b.isin = a.isin AND a.bank_id < b.bank_id
JOIN securities s ON s.isin = a.isin
JOIN asset_classes k ON k.asset_class = s.asset_class
GROUP BY a.bank_id, b.bank_id, k.hqla_level
ORDER BY first_bank_id, second_bank_id, k.hqla_level;
