-- query: parts
SELECT year(departed), extract(quarter FROM departed), count(*) FROM shipments GROUP BY ALL;

-- query: truncation
SELECT date_trunc('month', departed) AS month, sum(price) FROM shipments GROUP BY 1 ORDER BY 1;

-- query: intervals
SELECT count(*) FROM shipments WHERE departed + INTERVAL 6 MONTH > arrived AND departed >= DATE '2024-02-29' - INTERVAL '1 day';

-- query: differences
SELECT avg(arrived - departed::DATE), max(date_diff('week', departed, arrived)) FROM shipments;

-- query: formatting
SELECT strftime(departed, '%Y-%m') AS month, count(*) FROM shipments GROUP BY 1;

-- query: secret_difference
SELECT origin, max(arrived) - min(arrived), min(arrived) + 30, max(departed) > TIMESTAMP '2025-02-25 12:00' FROM shipments GROUP BY 1;

-- query: secret_parts
SELECT year(first_day), month(first_day), count(*)
FROM (SELECT min(departed::DATE) first_day FROM shipments GROUP BY customer) GROUP BY ALL;

-- query: secret_cast
SELECT origin, max(departed)::DATE, min(arrived)::TIMESTAMP FROM shipments GROUP BY 1;
