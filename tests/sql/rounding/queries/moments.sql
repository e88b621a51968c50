-- query: across_a_join
SELECT basket % 12, round(corr(price, total), 4), round(stddev_samp(price * rate), 3), count(DISTINCT year), median(price)
FROM items JOIN baskets USING (basket) GROUP BY 1;

-- query: across_a_many_to_many_join
SELECT trio, round(covar_pop(items.price, trios.price) + 1, 3), count(*) FROM items JOIN trios ON basket = trio GROUP BY 1;

-- query: in_windows
SELECT trio, price, round(stddev_pop(price) OVER (PARTITION BY trio), 3), round(var_samp(price / 7) OVER (ORDER BY price ROWS 2 PRECEDING), 3) FROM trios;

-- query: in_grouping_sets_with_filters
SELECT trio, round(var_samp(price / 7) FILTER (price > 10), 3), round(stddev_samp(DISTINCT floor(price / 20)), 3) FROM trios GROUP BY ROLLUP (trio);

-- query: of_functions_that_only_owners_compute
SELECT round(stddev_samp(atan(price)), 5), max(md5(trio::VARCHAR)), round(var_pop(price) FILTER (price < 0)) FROM trios;

-- query: in_a_correlated_subquery
SELECT count(*) FROM trios AS t WHERE price > (SELECT avg(price) + stddev_samp(price) FROM trios WHERE trio = t.trio);

-- query: above_an_outer_join
SELECT basket % 4, round(regr_slope(price, total / 7), 3) FROM baskets LEFT JOIN items USING (basket) GROUP BY 1;
