-- query: by_customer
SELECT customer, count(*), sum(price), min(departed), count(DISTINCT carrier) FROM shipments GROUP BY 1;

-- query: top_customers
SELECT customer, sum(price) AS total FROM shipments GROUP BY 1 ORDER BY total DESC LIMIT 10;

-- query: by_segment
SELECT segment, origin, count(*), sum(price * (1 - discount)) FROM shipments JOIN customers USING (customer) GROUP BY ALL;

-- query: over_credit
SELECT segment, count(*) FROM (SELECT customer, sum(price) total FROM shipments GROUP BY 1) JOIN customers USING (customer)
WHERE total > credit GROUP BY 1;

-- query: unknown_customers
SELECT carrier, count(DISTINCT customer) FROM shipments s
WHERE NOT EXISTS (SELECT 1 FROM customers c WHERE c.customer = s.customer) GROUP BY 1;

-- query: inactive_customers
SELECT segment, count(*) FROM customers ANTI JOIN shipments USING (customer) GROUP BY 1;

-- query: carrier_overlap
SELECT a.carrier, b.carrier, count(DISTINCT a.customer)
FROM shipments a JOIN shipments b ON a.customer = b.customer AND a.carrier < b.carrier GROUP BY ALL;

-- query: return_trips
SELECT count(*) FROM shipments a JOIN shipments b ON a.customer = b.customer AND a.destination = b.origin;

-- query: by_customer_and_origin
SELECT origin, max(n), count(*) FROM (SELECT customer, origin, count(*) n FROM shipments GROUP BY ALL) GROUP BY 1;

-- query: by_undeclared_key
SELECT n, count(*) FROM (SELECT tracking, count(*) n FROM shipments GROUP BY 1) GROUP BY 1;

-- query: routes
SELECT o.country, d.country, sum(price + o.fee + d.fee) FROM shipments JOIN ports o ON o.port = origin
JOIN ports d ON d.port = destination GROUP BY ALL;

-- query: percentiles
SELECT origin, quantile_disc(price, 0.1), quantile_disc(price, 0.95) FROM shipments GROUP BY 1;

-- query: top_per_segment
SELECT segment, customer, sum(pieces) total FROM shipments JOIN customers USING (customer) GROUP BY segment, customer
QUALIFY rank() OVER (PARTITION BY segment ORDER BY total DESC) <= 3;

-- query: above_customer_average
SELECT carrier, count(*) FROM shipments s
WHERE price > (SELECT avg(price) FROM shipments t WHERE t.customer = s.customer) GROUP BY 1;

-- query: row_level_release
-- expect plan refusal: allow_row_level_release
SELECT tracking, price FROM shipments;
