-- Each bank's ten largest connected clients (a group, or an independent company) against its capital.
WITH clients AS (
    SELECT e.bank_id, coalesce(g.parent_id, e.company_id) AS client_id, sum(e.drawn + e.undrawn) AS exposure
    FROM exposures e
    LEFT JOIN companies c ON c.company_id = e.company_id
    LEFT JOIN company_groups g ON g.group_id = c.group_id
    WHERE e.month_end = DATE '2026-12-31'
    GROUP BY 1, 2
)
SELECT x.bank_id, row_number() OVER (PARTITION BY x.bank_id ORDER BY x.exposure DESC, x.client_id) AS client_rank,
    n.company_name, x.exposure, 100 * x.exposure / b.tier1_capital AS percent_of_capital
FROM clients x
JOIN banks b ON b.bank_id = x.bank_id
LEFT JOIN companies n ON n.company_id = x.client_id
QUALIFY client_rank <= 10
ORDER BY x.bank_id, client_rank;
