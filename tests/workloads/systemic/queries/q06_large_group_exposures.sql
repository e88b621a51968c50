-- Each bank's 20 largest groups of connected clients, net of provisions, against Tier 1 capital.
WITH group_exposure AS (
    SELECT b.bank_id, coalesce(r.group_id, r.counterparty_id) AS parent_id,
        sum(b.outstanding - b.provision) AS net_exposure
    FROM loan_balances b
    JOIN register r ON r.counterparty_id = b.counterparty_id
    WHERE b.month_end = DATE '2026-12-31'
    GROUP BY 1, 2
), ranked AS (
    SELECT *, row_number() OVER (PARTITION BY bank_id ORDER BY net_exposure DESC, parent_id) AS exposure_rank
    FROM group_exposure
)
SELECT g.bank_id, g.exposure_rank, p.name AS group_name, g.net_exposure,
    100 * g.net_exposure / k.tier1_capital AS percent_of_tier1,
    g.net_exposure > 0.25 * k.tier1_capital AS exceeds_limit
FROM ranked g
JOIN register p ON p.counterparty_id = g.parent_id
JOIN banks k ON k.bank_id = g.bank_id
WHERE g.exposure_rank <= 20
ORDER BY g.bank_id, g.exposure_rank;
