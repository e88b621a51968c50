-- query: lookup_by_a_repeated_key
SELECT count(*), sum(s.revenue) FROM sales s JOIN products p USING (product) WHERE (s.revenue + p.family) % 3 = 1;

-- query: chain_of_lookups
SELECT count(*), sum(p.shelf * r.shelf), min(r.brand) FROM sales s JOIN products p USING (product)
JOIN products r ON r.product = s.quantity WHERE (s.revenue + p.family + r.family) % 2 = 0;

-- query: left_join_with_null_keys
SELECT count(*), count(p.product), sum(p.shelf) FROM sales s LEFT JOIN products p
ON s.product = p.product AND (s.revenue + p.family) % 2 = 0;

-- query: null_keys_that_match
SELECT count(*), sum(s.quantity) FROM sales s
JOIN (SELECT product, max(revenue) AS largest FROM sales GROUP BY product) m ON s.product IS NOT DISTINCT FROM m.product
WHERE (s.revenue + m.largest) % 2 = 0;

-- query: build_side_unique_per_owner
SELECT count(*), sum(i.duty) FROM sales s JOIN imports i USING (product) WHERE (s.revenue + i.duty) % 2 < 1;

-- query: anti_join_with_residual
SELECT count(*), sum(s.quantity) FROM sales s
WHERE NOT EXISTS (SELECT 1 FROM products p WHERE p.product = s.product AND (s.revenue + p.family) % 2 = 0);

-- query: group_by_a_column_of_several_owners
SELECT i.origin, count(*), sum(p.shelf), min(p.brand), max(i.duty) FROM imports i JOIN products p USING (product)
GROUP BY i.origin;

-- query: groups_joined_by_their_key
SELECT count(*), sum(g.total * (p.shelf + 1)) FROM products p
JOIN (SELECT s.quantity::INTEGER AS product, sum((s.revenue + r.family) % 5) AS total
      FROM sales s JOIN products r USING (product) GROUP BY 1) g USING (product);

-- query: groups_in_the_rows_of_their_key
SELECT count(*), count(g.origin), sum(g.total * g.total), sum(g.largest * p.shelf) FROM products p
JOIN (SELECT product, origin, sum(duty) AS total, max(duty) AS largest
      FROM (FROM imports UNION ALL SELECT product, brand, shelf FROM products) GROUP BY ALL) g USING (product);

-- query: constant_group_column_with_one_block_that_its_owner_groups
SELECT store, k, count(*) FROM (
    SELECT s.store, (s.quantity + p.family)::BIGINT AS k FROM sales s JOIN products p USING (product)
    UNION ALL
    SELECT 'NORTH', is_food::BIGINT FROM products WHERE product IN (SELECT product FROM sales)) GROUP BY ALL;
