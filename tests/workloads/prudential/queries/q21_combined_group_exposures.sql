-- The 40 largest exposures of a bank to a group relative to CET1: own securities plus derivatives.
WITH exposure AS (
    SELECT bank_id, client_code AS entity_code, 'derivatives' AS origin,
        greatest(sum(fair_value), 0) + 0.01 * sum(notional) AS amount
    FROM derivatives
    WHERE NOT is_cleared
    GROUP BY bank_id, client_code
    UNION ALL
    SELECT bank_id, issuer_code, 'securities', sum(market_value)
    FROM holdings JOIN securities USING (isin)
    WHERE as_of = DATE '2026-12-31' AND portfolio <> 'custody'
    GROUP BY bank_id, issuer_code
)
SELECT x.bank_id, parent.entity_code, parent.legal_name, sum(x.amount) AS total_exposure,
    coalesce(sum(x.amount) FILTER (WHERE x.origin = 'securities'), 0) AS issuer_exposure,
    round(100 * sum(x.amount) / r.cet1_capital, 4) AS cet1_pct
FROM exposure x
JOIN entities e ON e.entity_code = x.entity_code
JOIN entities parent ON parent.entity_code = coalesce(e.parent_code, e.entity_code)
JOIN capital_returns r ON r.bank_id = x.bank_id AND r.as_of = DATE '2026-12-31'
GROUP BY x.bank_id, parent.entity_code, parent.legal_name, r.cet1_capital
ORDER BY cet1_pct DESC, x.bank_id, parent.entity_code
LIMIT 40;
