-- Group exposure by ownership level, plus outside clients that earn half their revenue from a member.
WITH owned AS (
    SELECT group_id, head_id AS member_id, 0 AS depth FROM client_groups
    UNION ALL
    SELECT g.group_id, c.counterparty_id, 1 FROM client_groups g JOIN counterparties c ON c.parent_id = g.head_id
    UNION ALL
    SELECT g.group_id, c.counterparty_id, 2
    FROM client_groups g
    JOIN counterparties p ON p.parent_id = g.head_id
    JOIN counterparties c ON c.parent_id = p.counterparty_id
), dependents AS (
    SELECT DISTINCT o.group_id, d.dependent_id AS member_id, 3 AS depth
    FROM owned o
    JOIN economic_dependencies d ON d.provider_id = o.member_id
    JOIN counterparties c ON c.counterparty_id = d.dependent_id
    WHERE d.revenue_share >= 0.5 AND c.group_id IS DISTINCT FROM o.group_id
)
SELECT g.group_id, g.group_name, sum(e.drawn) AS extended_exposure,
    sum(e.drawn) FILTER (WHERE m.depth = 0) AS to_head,
    sum(e.drawn) FILTER (WHERE m.depth = 1) AS to_direct_subsidiaries,
    sum(e.drawn) FILTER (WHERE m.depth = 2) AS to_indirect_subsidiaries,
    sum(e.drawn) FILTER (WHERE m.depth = 3) AS to_dependents
FROM (SELECT * FROM owned UNION ALL SELECT * FROM dependents) m
JOIN exposures e ON e.counterparty_id = m.member_id AND e.report_date = DATE '2026-12-31'
JOIN client_groups g ON g.group_id = m.group_id
GROUP BY g.group_id, g.group_name
ORDER BY extended_exposure DESC, g.group_id
LIMIT 30;
