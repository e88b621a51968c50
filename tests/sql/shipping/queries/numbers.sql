-- query: rounding
SELECT origin, round(sum(price), 2), round(-sum(price)), round(sum(price), -2), floor(sum(price)), ceil(sum(price)), sum(price)::INTEGER
FROM shipments GROUP BY 1;

-- query: rounding_ties
SELECT label, round(sum(abs(wide)) / 2), round(max(wide)), round(min(wide)), (max(wide) * 5)::INTEGER FROM extremes WHERE label = 'mixed' GROUP BY 1;

-- query: integer_division
SELECT origin, sum(pieces) // count(*), -sum(pieces) // 7, -sum(pieces) % 7, sum(pieces) // (count(*) - count(*)) FROM shipments GROUP BY 1;

-- query: ratios
SELECT origin, sum(price) / sum(pieces), (sum(price) / count(*))::DECIMAL(12,3), round(avg(pieces), 1) FROM shipments GROUP BY 1;

-- query: division_by_zero
SELECT label, count(*) / sum(big), sum(big) / sum(big), 1 / nullif(sum(big), 0) FROM extremes WHERE label IN ('mixed', 'null') GROUP BY 1;

-- query: signs
SELECT origin, abs(min(price)), sign(min(price)), greatest(min(price), -50, NULL), least(max(price), sum(pieces)) FROM shipments GROUP BY 1;

-- query: double_sums
SELECT origin, sum(mass), avg(mass), min(mass), max(mass) FROM shipments GROUP BY 1;

-- query: double_arithmetic
SELECT origin, max(mass) * 2.5 - min(mass) / 3, sqrt(sum(pieces)) FROM shipments GROUP BY 1;

-- query: double_variance
SELECT origin, var_samp(mass), stddev_pop(mass + 1e9), corr(mass, price), var_pop(pieces * 0 + 0.1::DOUBLE) FROM shipments GROUP BY 1;

-- query: double_order
SELECT customer, max(mass) AS heaviest FROM shipments GROUP BY 1 ORDER BY heaviest DESC, customer LIMIT 5;

-- query: double_by_key
SELECT segment, sum(mass * discount) FROM shipments JOIN customers USING (customer) GROUP BY 1;

-- query: local_functions
SELECT sum(round(ln(pieces) + pow(pieces, 0.5), 3)::DECIMAL(9,3)), sum(pieces & 3) FROM shipments;

-- query: wide_sums
SELECT label, sum(big), sum(huge), sum(wide), sum(unsigned) FROM extremes GROUP BY 1;

-- query: wide_extremes
SELECT min(big), max(big), min(huge), max(huge), min(wide), max(wide), max(unsigned), min(real_value), max(real_value) FROM extremes;

-- query: wide_averages
SELECT label, avg(big), avg(wide), sum(real_value) FROM extremes GROUP BY 1;

-- query: local_overflow
-- expect error
SELECT sum(pieces * pieces) FROM shipments;

-- query: secret_overflow
-- expect error
SELECT sum(big) * sum(big) * sum(big) FROM extremes WHERE label = 'high';

-- query: secret_cast_overflow
-- expect error
SELECT sum(pieces)::TINYINT FROM shipments;

-- query: overflow_in_untaken_branch
SELECT CASE WHEN sum(pieces) < 100 THEN sum(pieces)::TINYINT ELSE 0 END FROM shipments;

-- query: overflow_in_removed_group
SELECT label, sum(big)::INTEGER FROM extremes GROUP BY 1 HAVING sum(big) BETWEEN -10 AND 10;

-- query: constant_error_without_rows
SELECT count(*) FILTER (CASE WHEN pieces < 0 THEN 'x'::INTEGER > 0 END) FROM shipments;
