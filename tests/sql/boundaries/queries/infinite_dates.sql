-- query: parts_after_sort
SELECT month(d), quarter(d), day(d), year(d), week(d), dayofweek(d), dayofyear(d), hour(ts), month(ts) FROM events ORDER BY d;

-- query: parts_are_null
SELECT count(month(d)), count(*) FILTER (WHERE quarter(d) IS NULL), sum(coalesce(day(d), 100)), count(minute(ts)) FROM events;

-- query: parts_as_groups
SELECT month(d), isodow(d), count(*) FROM events GROUP BY ALL;

-- query: argument_of_extreme
SELECT arg_min(quarter(d), d), arg_max(month(d), d), arg_min(hour(ts), ts) FROM events;

-- query: parts_on_shares
SELECT account, month(min(d)), quarter(max(d)), year(min(d)), week(max(d)), dayofweek(min(d)), second(max(ts)),
       monthname(min(d)), dayname(max(d)), last_day(max(d)), epoch(min(d)), yearweek(max(d))
FROM events GROUP BY account;

-- query: text_on_shares
SELECT account, strftime(min(d), '%Y-%m'), max(d)::VARCHAR, strftime(max(ts), '%H:%M') FROM events GROUP BY account;

-- query: arithmetic_on_shares
SELECT account, min(d) + 30, max(d) - INTERVAL 1 MONTH, date_trunc('month', min(d)), max(ts)::DATE, max(d) - min(d),
       date_diff('day', min(d), max(d)), date_diff('week', min(d), max(d)), date_sub('month', min(d), max(d))
FROM events GROUP BY account;

-- query: parts_in_window
SELECT id, rank() OVER (ORDER BY month(d)), count(*) OVER (PARTITION BY quarter(d)) FROM events;

-- query: truncation_against_constants
SELECT count(*) FILTER (WHERE date_trunc('month', ts) <> DATE '2026-01-31'),
       count(*) FILTER (WHERE date_trunc('hour', d) = DATE '2026-08-01'),
       count(*) FILTER (WHERE date_trunc('year', ts) <= DATE 'infinity'),
       count(*) FILTER (WHERE ts::DATE = DATE 'infinity')
FROM events;

-- query: medians
SELECT median(d), median(ts), quantile_cont(d, 0.9), quantile_cont(d, 0), quantile_cont(ts, 1) FROM events;

-- query: median_beyond_53_bits
SELECT median(d + INTERVAL 1 MICROSECOND) FROM events WHERE id >= 3;

-- query: band_after_the_date
SELECT count(*) FROM events a JOIN events b ON a.account = b.account AND b.d BETWEEN a.d + 1 AND a.d + 30;

-- query: open_band_around_the_date
SELECT count(*) FROM events a JOIN events b ON a.account = b.account AND b.d > a.d - 5 AND b.d < a.d + INTERVAL 30 DAY;

-- query: half_open_band
SELECT count(*) FROM events a JOIN events b ON a.account = b.account AND b.d >= a.d AND b.d < a.d + 30;

-- query: sum_of_distances
SELECT count(*), sum(date_diff('day', a.d, b.d)), count(date_diff('day', a.d, b.d)) FROM events a JOIN events b ON a.account = b.account AND b.id >= a.id;

-- query: band_under_exists
SELECT a.id FROM events a WHERE EXISTS (FROM events b WHERE a.account = b.account AND b.d BETWEEN a.d + 1 AND a.d + 30);

-- query: packed_selections
SELECT account, arg_max(id, d), arg_min(d, id), first(d ORDER BY id DESC), last(id ORDER BY d), arg_max(code, ts) FROM events GROUP BY 1;
