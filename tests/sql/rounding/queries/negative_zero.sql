-- query: key_at_owners
SELECT 1 / k, n FROM (SELECT ceil(-price / 50) AS k, count(*) AS n FROM items GROUP BY 1);

-- query: key_of_one_owner
SELECT 1 / k, n FROM (SELECT ceil(-total / 100) AS k, count(*) AS n FROM baskets GROUP BY 1);

-- query: key_on_shares
SELECT 1 / k, n FROM (SELECT round(-total / 200) AS k, count(*) AS n FROM (SELECT sum(price) AS total FROM items GROUP BY basket) GROUP BY 1);

-- query: bounded_bucket
SELECT 1 / k, n
FROM (SELECT greatest(least(ceil(-total / 100), 3), -3) AS k, count(*) AS n FROM (SELECT sum(price) AS total FROM items GROUP BY basket) GROUP BY 1);

-- query: key_beside_a_declared_key
SELECT basket, 1 / k FROM (SELECT DISTINCT basket, ceil(-price / 50) AS k FROM items);

-- query: both_signs_in_one_group
SELECT abs(k), n FROM (SELECT trunc((price - 50) / 30) AS k, count(*) AS n FROM items GROUP BY 1);

-- query: distinct_count
SELECT count(DISTINCT trunc((price - 50) / 30)) FROM items;

-- query: join_keeps_each_sign
SELECT 1 / i.k, 1 / b.k, count(*)
FROM (SELECT ceil(-price / 50) AS k FROM items) i JOIN (SELECT DISTINCT floor(total / 100) AS k FROM baskets) b ON i.k = b.k GROUP BY ALL;

-- query: filter_on_one_side_of_a_join
SELECT count(*) FROM (SELECT ceil(-price / 50) AS k FROM items) i JOIN (SELECT DISTINCT floor(total / 100) AS k FROM baskets) b ON i.k = b.k
WHERE 1 / b.k > 0;

-- query: filter_for_zero
SELECT min(1 / k), max(1 / k) FROM (SELECT ceil(-sum(price) / 100) AS k FROM items GROUP BY basket) WHERE k = 0;

-- query: aggregates
SELECT 1 / sum(k), 1 / avg(k) > 0, 1 / min(k), 1 / max(k)
FROM (SELECT ceil(-sum(price) / 1000) AS k FROM items GROUP BY basket);

-- query: signs_below_a_partial_aggregate
SELECT count(*) FILTER (rate / k > 0), count(*) FILTER (rate / k < 0)
FROM (SELECT basket, trunc((price - 50) / 100) AS k FROM items) JOIN baskets USING (basket);

-- query: signs_of_a_divisor
SELECT basket, sum(rate / k), max(rate / k) FROM (SELECT basket, trunc((price - 50) / 100) AS k FROM items) JOIN baskets USING (basket) GROUP BY 1;

-- query: zero_beside_its_reciprocal
SELECT k, 1 / k, count(*) FROM (SELECT trunc((price - 50) / 100) AS k FROM items) GROUP BY ALL;
