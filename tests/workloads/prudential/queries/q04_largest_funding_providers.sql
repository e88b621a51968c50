-- Each bank's ten largest depositor groups and their share of its deposits.
WITH funding AS (
    SELECT d.bank_id, coalesce(e.parent_code, e.entity_code) AS group_code,
        sum(d.balance * x.euro_rate) AS amount
    FROM deposits d
    JOIN fx_rates x USING (currency, as_of)
    JOIN entities e ON e.entity_code = d.client_code
    WHERE d.as_of = DATE '2026-12-31'
    GROUP BY 1, 2
), ranked AS (
    SELECT *, amount / sum(amount) OVER (PARTITION BY bank_id) AS funding_share,
        rank() OVER (PARTITION BY bank_id ORDER BY amount DESC, group_code) AS provider_rank
    FROM funding
)
SELECT r.bank_id, r.provider_rank, p.legal_name, p.country_code, r.amount,
    round(100 * r.funding_share, 3) AS funding_pct
FROM ranked r
JOIN entities p ON p.entity_code = r.group_code
WHERE r.provider_rank <= 10
ORDER BY r.bank_id, r.provider_rank;
