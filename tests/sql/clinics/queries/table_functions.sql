-- query: month_series
SELECT m::DATE, count(visit_id) FROM generate_series(DATE '2024-01-01', DATE '2024-06-01', INTERVAL 1 MONTH) g(m)
LEFT JOIN visits ON date_trunc('month', admitted) = m GROUP BY 1;

-- query: thresholds
SELECT t, count(*) FROM visits, range(0, 10, 3) r(t) WHERE days > t GROUP BY 1;

-- query: constant_lists
SELECT a, b, sum(cost) FROM visits, unnest(['flu', NULL]) u(a), (SELECT unnest(generate_series(1, 2)) b) WHERE diagnosis = a GROUP BY ALL;

-- query: lists_of_different_length
SELECT a, b, count(*) FROM (SELECT unnest([days, 7, site]) a, unnest(['x']) b FROM visits) GROUP BY ALL;

-- query: unpivot
UNPIVOT (SELECT diagnosis, min(cost) low, max(cost) high FROM visits GROUP BY 1) ON low, high INTO NAME bound VALUE cost;

-- query: empty_series
SELECT count(*) FROM visits JOIN range(0) r(i) ON i = days;

-- query: unpivot_all_columns
SELECT * FROM (UNPIVOT (SELECT count(*) AS n, count(cost) AS billed FROM visits) ON COLUMNS(*) INTO NAME k VALUE v);

-- query: unpivot_all_but_one_column
UNPIVOT (SELECT site, min(days) AS low, max(days) AS high FROM visits GROUP BY site) ON COLUMNS(* EXCLUDE (site));

-- query: unpivot_columns_by_pattern
SELECT * FROM (SELECT patient_id, parent_id, region FROM patients) UNPIVOT (v FOR k IN (COLUMNS('_id$')));
