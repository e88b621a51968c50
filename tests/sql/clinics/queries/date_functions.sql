-- query: formats
SELECT strftime(d, '%Y-%m-%d %a %b %y %j %-d%%'), d::VARCHAR, dayname(d), lpad(n::VARCHAR, 3, '0'), concat_ws('/', diagnosis, n)
FROM (SELECT diagnosis, min(admitted) d, count(*) n FROM visits GROUP BY 1) QUALIFY row_number() OVER (ORDER BY d, diagnosis) <= 3;

-- query: calendar
SELECT week(d), yearweek(d), last_day(d), make_date(year(d), month(d), 1), d + INTERVAL (n) MONTH, d - INTERVAL (n) DAY, epoch(d)
FROM (SELECT min(admitted) d, count(*) n FROM visits GROUP BY diagnosis ORDER BY 1, 2 LIMIT 4);

-- query: differences
SELECT date_diff('hour', a, b), date_diff('week', b, a), date_sub('month', a, b), date_sub('day', b, a), epoch(b - a),
       date_part('year', age(b, a)), date_part('day', a - b), b - a > INTERVAL 1 YEAR, date_trunc('hour', b)
FROM (SELECT min(admitted + INTERVAL (days) HOUR) a, max(admitted + INTERVAL (days * 50) MINUTE) b FROM visits GROUP BY is_urgent);

-- query: invalid_date
-- expect error
SELECT make_date(2023, 2, count(*) + 10) FROM visits;

-- query: rounded_percentage
SELECT diagnosis, round(100 * count(*) / sum(count(*)) OVER (), 1) || '%', round(-avg(cost) / 1000, 2)::VARCHAR
FROM visits GROUP BY 1;
