-- query: last_value_without_order
SELECT account, count(DISTINCT value)
FROM (SELECT account, last_value(id) OVER (PARTITION BY account) AS value FROM events) GROUP BY account;

-- query: range_frames_include_peers
SELECT account, count(DISTINCT last_id), count(DISTINCT first_id)
FROM (SELECT account, last_value(id) OVER (ORDER BY account) AS last_id,
             first_value(id) OVER (ORDER BY account RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS first_id
      FROM events)
GROUP BY account;

-- query: ignore_nulls_finds_a_peer
SELECT id, first_value(value IGNORE NULLS) OVER prefix, last_value(value IGNORE NULLS) OVER prefix,
       first_value(value IGNORE NULLS) OVER suffix, last_value(value IGNORE NULLS) OVER suffix,
       last_value(value IGNORE NULLS) OVER (ORDER BY account RANGE CURRENT ROW)
FROM (SELECT *, CASE WHEN id IN (2, 3) THEN id END AS value FROM events)
WINDOW prefix AS (ORDER BY account), suffix AS (ORDER BY account RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING);

-- query: nth_value_at_one_owner
SELECT count(prefix), count(suffix), count(peers), sum(account)
FROM (SELECT account, nth_value(tier, 2) OVER (ORDER BY tier) AS prefix,
             nth_value(tier, 3) OVER (ORDER BY tier RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS suffix,
             nth_value(tier, 2) OVER (ORDER BY tier RANGE CURRENT ROW) AS peers
      FROM accounts);

-- query: nth_value_of_equal_rows
SELECT count(prefix), count(suffix)
FROM (SELECT nth_value(tier, 2) OVER (PARTITION BY part ORDER BY tier) AS prefix,
             nth_value(tier, 2) OVER (PARTITION BY part ORDER BY tier RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS suffix, parity
      FROM (SELECT tier, copy // 2 * 1000 + account % 1000 AS part, account % 2 AS parity FROM accounts, range(400) copies(copy)))
WHERE parity IS DISTINCT FROM 2 OR prefix IS NULL;
