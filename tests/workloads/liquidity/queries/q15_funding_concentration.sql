-- Herfindahl index of each bank's deposits. Connected clients count as one funding source.
WITH sources AS (
    SELECT d.bank_id, COALESCE(g.head_id, d.customer_id) AS source_id, SUM(d.balance) AS funding
      FROM deposit_balances d
      LEFT JOIN counterparties c ON c.counterparty_id = d.customer_id
      LEFT JOIN client_groups g ON g.group_id = c.group_id
     WHERE d.balance_date = DATE '2026-12-31'
     GROUP BY 1, 2
)
SELECT bank_id, COUNT(*) AS source_count, MAX(funding) / SUM(funding) AS largest_share,
       10000 * SUM(POWER(funding, 2)) / POWER(SUM(funding), 2) AS herfindahl_index
  FROM sources
 GROUP BY bank_id
 ORDER BY bank_id;
