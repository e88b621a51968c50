-- query: change_per_quarter
WITH quarterly AS (
    SELECT patient_id, date_trunc('quarter', admitted)::DATE AS quarter_start, sum(cost) AS cost
    FROM visits WHERE year(admitted) BETWEEN 2023 AND 2024 GROUP BY ALL)
SELECT patient_id, quarter_start, cost - lag(cost) OVER w, sum(cost) OVER (w ROWS 2 PRECEDING)
FROM quarterly WINDOW w AS (PARTITION BY patient_id ORDER BY quarter_start);

-- query: rank_of_twenty_months
SELECT patient_id, strftime(admitted, '%Y-%m'), rank() OVER (PARTITION BY patient_id ORDER BY sum(days))
FROM visits WHERE admitted BETWEEN '2023-05-17' AND '2024-12-01' GROUP BY 1, 2;

-- query: weeks_before_a_timestamp
SELECT date_trunc('week', admitted), yearweek(admitted), count(*) FROM visits
WHERE admitted >= TIMESTAMP '2024-01-03 12:00:00' AND admitted < DATE '2024-01-31' + INTERVAL 3 MONTH GROUP BY ALL;

-- query: filter_on_a_partition_expression
SELECT * FROM (SELECT year(admitted) AS y, days, rank() OVER (PARTITION BY year(admitted) ORDER BY days) FROM visits)
WHERE y = 2024 AND days > 2;

-- query: longest_formatted_dates
SELECT strftime(d, '%Y'), strftime(d, '%-d %B %y, %A %j'), count(*)
FROM (SELECT CASE days % 3 WHEN 0 THEN DATE '-infinity' WHEN 1 THEN admitted - 90000000 ELSE admitted END AS d FROM visits) GROUP BY ALL;
