-- query: roundings_beyond_the_precision
SELECT count(round(x, -7)), count(trunc(x, -40)), count(round(x, -6)), count(*) FILTER (round(x, -8) IS NULL), avg(round(x, -7) + 1)
FROM (SELECT if(year > 2022, price, NULL) AS x FROM items);

-- query: rounding_beyond_the_precision_keeps_an_outer_join
SELECT count(*), count(round(price, -7)) FROM baskets LEFT JOIN trios ON trio = basket WHERE trunc(price, -9) = 0;

-- query: negative_fractions_as_unsigned_integers
SELECT x, TRY_CAST(x AS UHUGEINT), TRY_CAST(x AS UBIGINT), TRY_CAST(x AS UTINYINT), TRY_CAST(x - 128 AS TINYINT), TRY_CAST(x AS HUGEINT)
FROM (SELECT sum(basket) / 16 - 2 AS x FROM items GROUP BY basket);

-- query: long_formatted_numbers
SELECT max(printf('%f', exposure * 1e100)), min(format('{:,.2f}', -exposure * 5e107)),
       max(format('{0:b} {0:#b} {0:b}', basket::HUGEINT << 120)), max(printf(if(basket > 2, '%F', '%e'), exposure * 1e100))
FROM risks;

-- query: formatted_bytes_of_a_character
SELECT max(printf('%c%c', 195, 160 + basket)), max(regexp_extract('é' || basket, '\C\C\C')), max(regexp_extract_all('a' || basket, '\C')[2]) FROM risks;

-- query: descending_quantile_with_a_computed_zero
-- expect import refusal: use max
SELECT percentile_cont(1 - 1.0) WITHIN GROUP (ORDER BY price DESC) FROM items;

-- query: descending_list_of_the_quantile_zero
-- expect import refusal: use max
SELECT quantile_disc(price, [0] ORDER BY price DESC) FROM items;

-- query: quantile_zero_beside_descending_ones
SELECT quantile_disc(price, 0), percentile_disc(0.1) WITHIN GROUP (ORDER BY price DESC), (percentile_disc([0, 0.5]) WITHIN GROUP (ORDER BY price DESC))::VARCHAR FROM items;

-- query: infinite_factors_across_a_join
SELECT basket, sum(y / n)::DOUBLE > 'inf', isnan(sum(y * total / n)), isnan(sum((n - total) / rate * y)), isnan(sum(n / total * 'inf'::DOUBLE)),
       isnan(sum(-(n / total) * y)), isnan(avg(y * (total / n))), isnan(sum(n * y / total)), isnan(sum(n / (1 / y)))
FROM (SELECT basket, year - 2022 AS n FROM items) JOIN (SELECT *, if(basket % 4 = 0, 2, 'inf'::DOUBLE) AS y FROM baskets) USING (basket) GROUP BY basket;
