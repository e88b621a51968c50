-- query: integers
SELECT sum(xor(pieces, 5)::INTEGER + bit_count(pieces) + (pieces | 2) + (~pieces) + (pieces::INTEGER << 2) + (pieces >> 1)),
  sum(gcd(pieces, 12)::INTEGER + lcm(pieces, 4) + add(pieces::INTEGER, 1) + divide(pieces, 2) + mod(pieces, 3) + @(-pieces)) FROM shipments;

-- query: rounding
SELECT sum(trunc(price) + ceiling(price) + round(price, 1) + trunc(price, 2) + price % 7), sum(even(mass) + round_even(mass, 0)) FROM shipments;

-- query: real_numbers
SELECT sum(cbrt(mass) + exp(-pieces) + log(pieces) + log2(pieces) + log(2, pieces) + pieces ** 2 + 2 ^ -pieces + pi()),
  sum(sin(mass) + cos(mass) + atan(mass) + atan2(mass, 2) + tanh(mass) + degrees(radians(mass))),
  count_if(isnan(mass) OR isinf(mass) OR signbit(mass) OR NOT isfinite(mass)), max(mass::FLOAT::DOUBLE) FROM shipments;

-- query: string_editing
SELECT concat(rpad(lpad(trim(note), 3, '*'), 5, '#'), concat_ws('/', NULL, reverse(ltrim(rtrim(right(note, 2))))),
  repeat(chr(65), 2), replace(translate(strip_accents(ucase(note)), 'E', '3'), 'A', ''), note[1:2], note[1]) AS text, count(*)
FROM shipments GROUP BY 1;

-- query: string_search
SELECT sum(position('g' IN note) + strlen(note) + bit_length(note) + ascii(note) + unicode(note) + levenshtein(note, 'agile')),
  count_if(contains(note, 'g') AND starts_with(note, 'f') AND ends_with(note, 'e')), count_if(note GLOB 'f*'),
  count_if(note SIMILAR TO '[fF].*'), count_if(note ~ '4.'), count_if(list_contains(['42', ''], note)) FROM shipments;

-- query: string_formatting
SELECT format('{}:{}', origin, pieces // 60) || printf('%02d', pieces // 100) || hex(pieces // 100) || left(md5(origin), 2) ||
  regexp_replace(origin, '[AEIOU]', '_', 'g') || regexp_extract(origin, '(.)$', 1) AS text, count(*) FROM shipments GROUP BY 1;

-- query: date_parts
SELECT sum(week(departed) + dayofweek(departed) + isodow(departed) + dayofyear(departed) + isoyear(departed) + hour(departed)
  + date_part('minute', departed) + extract(decade FROM arrived) + datesub('month', departed, arrived)), max(epoch(departed)),
  max(epoch_ms(departed)), max(extract(epoch FROM departed)), min(dayname(departed) || monthname(departed)) FROM shipments;

-- query: date_construction
SELECT max(last_day(arrived)), min(make_date(2024, 2, 1 + pieces % 28)), max(time_bucket(INTERVAL 2 WEEK, departed)),
  max(strptime(strftime(departed, '%d.%m.%Y'), '%d.%m.%Y')), max(arrived + INTERVAL (pieces) DAY), max(date_add(arrived, INTERVAL 1 QUARTER)),
  count_if(departed::TIME < TIME '12:00'), count_if(arrived - departed > INTERVAL '300 days') FROM shipments;

-- query: conditions
SELECT sum(if(pieces > 5, 1, 0) + ifnull(length(note), 9) + CASE origin WHEN 'AMS' THEN 1 WHEN 'SIN' THEN 2 END),
  count_if((mass > 100) IS NOT TRUE), count_if(pieces NOT BETWEEN 5 AND 50), count(pieces NOT IN (1, NULL)) FROM shipments;

-- query: aggregates_within_owner
SELECT carrier, bit_or(pieces), bit_and(pieces), bit_xor(pieces), corr(mass, price), covar_pop(mass, price), regr_slope(mass, price),
  regr_count(mass, price), skewness(mass), kurtosis(mass), mad(pieces), mean(pieces), variance(pieces), max_by(tracking, price),
  median(arrived), median(departed), median(mass), avg(departed) FROM shipments GROUP BY 1;
