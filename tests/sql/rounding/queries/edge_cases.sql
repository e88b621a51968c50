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
