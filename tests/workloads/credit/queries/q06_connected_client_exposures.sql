-- Each bank's 20 largest groups of connected clients relative to its Tier 1 capital.
-- A borrower without a parent is a group of one.
WITH group_exposure AS (
    SELECT e.bank_id, coalesce(c.group_id, c.counterparty_id) AS parent_id,
        count(DISTINCT e.counterparty_id) AS member_count,
        sum(e.drawn_amount + e.undrawn_amount) AS exposure
    FROM exposures e
    JOIN counterparties c USING (counterparty_id)
    WHERE e.month_end = DATE '2026-12-31'
    GROUP BY ALL
)
SELECT g.bank_id,
    row_number() OVER (PARTITION BY g.bank_id ORDER BY g.exposure DESC, g.parent_id) AS group_rank,
    parent.name AS parent_name, g.member_count, g.exposure,
    round(100 * g.exposure / b.tier1_capital, 3) AS tier1_pct
FROM group_exposure g
JOIN banks b USING (bank_id)
JOIN counterparties parent ON parent.counterparty_id = g.parent_id
QUALIFY group_rank <= 20
ORDER BY g.bank_id, group_rank;
