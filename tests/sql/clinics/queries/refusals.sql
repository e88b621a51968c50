-- query: syntax_error
-- expect import refusal: parser error at line 2
SELECT count(*) FROM WHERE;

-- query: unknown_column
-- expect import refusal: Referenced column "price" not found
SELECT sum(price) FROM visits;

-- query: unknown_table
-- expect import refusal: Table with name orders does not exist
SELECT count(*) FROM orders;

-- query: no_statement
-- expect import refusal: has 0 statements

-- query: two_statements
-- expect import refusal: has 2 statements
SELECT 1; SELECT 2;

-- query: insert
-- expect import refusal: a statement other than SELECT
INSERT INTO recalls VALUES (1, 1);

-- query: copy
-- expect import refusal: a statement other than SELECT
COPY visits TO 'visits.csv';

-- query: describe
-- expect import refusal: SHOW, DESCRIBE or SUMMARIZE
DESCRIBE visits;

-- query: table_function
-- expect import refusal: table function read_csv
SELECT * FROM read_csv('visits.csv');

-- query: file_name
-- expect import refusal: file access
SELECT * FROM 'visits.csv';

-- query: system_view
-- expect import refusal: table function
SELECT table_name FROM duckdb_tables;

-- query: variable_repeat
-- expect import refusal: variable or large count
SELECT max(length(repeat('x', CAST(patient_id AS INTEGER)))) FROM visits;

-- query: random
-- expect import refusal: volatile
SELECT count(*) FROM visits WHERE random() < 0.5;

-- query: now
-- expect import refusal: clock
SELECT count(*) FROM visits WHERE admitted < now();

-- query: current_date
-- expect import refusal: clock
SELECT count(*) FROM visits WHERE admitted < current_date;

-- query: setting
-- expect import refusal: session
SELECT current_setting('threads');

-- query: time_zone
-- expect import refusal: time zone
SELECT max(admitted::TIMESTAMPTZ) FROM visits;

-- query: collation
-- expect import refusal: COLLATE
SELECT count(*) FROM patients WHERE name COLLATE NOCASE = 'ada';

-- query: parameter
-- expect import refusal: query parameter
SELECT count(*) FROM visits WHERE days > $1;

-- query: sample
-- expect import refusal: sampling
SELECT count(*) FROM visits USING SAMPLE 50%;

-- query: recursion
-- expect import refusal: recursive CTE
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n, range(400)) SELECT * FROM n;

-- query: rowid
-- expect import refusal: rowid
SELECT max(rowid) FROM visits;

-- query: approximate_aggregate
-- expect import refusal: aggregate approx_count_distinct
SELECT approx_count_distinct(days) FROM visits;

-- query: long_series
-- expect import refusal: more than 100000 elements
SELECT count(*) FROM range(200000);

-- query: limit_percent
-- expect import refusal: percentage
SELECT days FROM visits LIMIT 10%;

-- query: groups_offset
-- expect import refusal: GROUPS frame
SELECT median(cost) OVER (ORDER BY days GROUPS 2 PRECEDING) FROM visits;

-- query: frame_exclusion
-- expect import refusal: EXCLUDE
SELECT sum(cost) OVER (ORDER BY days ROWS 2 PRECEDING EXCLUDE TIES) FROM visits;

-- query: ignore_nulls
-- expect import refusal: IGNORE NULLS
SELECT lag(cost, 2 IGNORE NULLS) OVER (ORDER BY days) FROM visits;

-- query: unnest
-- expect import refusal: UNNEST
SELECT unnest(string_split(diagnosis, 'u')) FROM visits;

-- query: struct
-- expect import refusal: not supported
SELECT {'days': days} FROM visits;

-- query: try
-- expect import refusal: TRY_CAST
SELECT sum(try(days * 1000000000)) FROM visits;

-- query: error_function
-- expect import refusal: function error
SELECT error('failed') FROM visits;

-- query: alias_of_expression
-- expect import refusal: (in the column "noise")
SELECT days + random() AS noise FROM visits;

-- query: alias_of_secret_output
-- expect plan refusal: (in the column "digest")
SELECT days, md5(sum(cost)::VARCHAR) AS digest FROM visits GROUP BY days;
