-- query: nullable_string
SELECT p.brand, count(*), count(s.revenue), sum(s.revenue) FROM sales s JOIN products p USING (product) GROUP BY p.brand;

-- query: negative_keys_and_one_large_group
SELECT p.family, sum(s.quantity), count(DISTINCT s.store), count(DISTINCT s.product)
FROM sales s JOIN products p USING (product) GROUP BY p.family;

-- query: one_group
SELECT p.shelf // 100 + p.product // 10000 AS bucket, sum(s.revenue) FROM sales s JOIN products p USING (product) GROUP BY bucket;

-- query: expression_and_filter
SELECT p.shelf, upper(p.brand) AS brand, sum(s.quantity * p.shelf) FROM sales s JOIN products p USING (product)
WHERE p.is_food AND s.quantity > 0 GROUP BY ALL;

-- query: extremes
SELECT p.shelf, min(s.revenue), max(s.quantity), bool_and(s.quantity > -2), max(p.brand)
FROM sales s JOIN products p USING (product) GROUP BY p.shelf;

-- query: double_key
SELECT p.weight * (p.shelf % 2), sum(s.quantity) FROM sales s JOIN products p USING (product) GROUP BY 1;

-- query: key_that_a_join_sets_to_null
SELECT i.origin, count(*), sum(p.shelf) FROM products p LEFT JOIN imports i USING (product) GROUP BY i.origin;

-- query: semi_join
SELECT brand, count(*), avg(shelf) FROM products WHERE product IN (SELECT product FROM sales WHERE quantity = 4) GROUP BY brand;

-- query: several_owners
SELECT origin, count(*), sum(duty), max(duty) FROM imports WHERE product IN (SELECT product FROM sales) GROUP BY origin;

-- query: empty_owner
SELECT r.reason, sum(s.quantity) FROM sales s JOIN recalls r USING (product) GROUP BY r.reason;

-- query: with_owner_column
SELECT s.store, p.brand, sum(s.revenue), count(*) FROM sales s JOIN products p USING (product) GROUP BY ALL;

-- query: with_pivot
SELECT s.channel, p.family, sum(s.revenue), min(s.quantity) FROM sales s JOIN products p USING (product)
WHERE s.quantity <> 0 GROUP BY ALL;

-- query: top_groups
SELECT p.family, parent.brand, sum(s.revenue) AS revenue
FROM sales s JOIN products p USING (product) JOIN products parent ON parent.product = p.family
GROUP BY ALL HAVING count(DISTINCT s.store) = 2 ORDER BY revenue DESC, p.family LIMIT 10;

-- query: unlisted_parents
SELECT s.store, coalesce(p.family, s.product) AS family, sum(s.revenue), count(*)
FROM sales s LEFT JOIN products p USING (product) GROUP BY ALL;

-- query: nullable_parents_and_filter
SELECT coalesce(p.replaces, s.product) AS original, sum(s.quantity), count(p.brand), max(s.revenue)
FROM sales s LEFT JOIN products p USING (product) WHERE p.shelf IS DISTINCT FROM 3 GROUP BY ALL;

-- query: parents_and_filter_on_both_sides
SELECT s.store, coalesce(p.replaces, s.product) AS original, sum(s.quantity * coalesce(p.shelf, 100))
FROM sales s LEFT JOIN products p USING (product) WHERE s.store = 'NORTH' OR p.is_food GROUP BY ALL;
