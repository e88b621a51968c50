-- query: maximum
-- expect error
SELECT max(amount * 100) FROM notes WHERE amount > 50000000;

-- query: narrowing_cast
-- expect error
SELECT min(CAST(balance AS DECIMAL(9,2))) FROM notes WHERE balance <= -10000000;

-- query: rows
-- expect error
SELECT k, amount * 100 FROM notes WHERE amount > 50000000;

-- query: group_key
-- expect error
SELECT amount * 100, count(*) FROM notes WHERE amount > 50000000 GROUP BY 1;

-- query: distinct_count
-- expect error
SELECT count(DISTINCT amount * 100) FROM notes WHERE amount > 50000000;

-- query: quotient
-- expect error
SELECT max(amount * 100 // 3000000000) FROM notes;

-- query: outer_filter
-- expect error
SELECT count(*) FROM (SELECT amount * 100 AS cents FROM notes) WHERE cents < 3000000000;

-- query: having
-- expect error
SELECT k FROM notes GROUP BY k HAVING max(amount * 100) < 3000000000;

-- query: output_comparison
-- expect error
SELECT max(amount * 100) < 3000000000 FROM notes;

-- query: quotient_of_maximum
-- expect error
SELECT max(amount * 100) // 3000000000 FROM notes;

-- query: cast_in_range
-- expect error
SELECT count(*) FROM (SELECT CAST(code AS TINYINT) AS n FROM notes) WHERE n < 1000;

-- query: cast_in_null_test
-- expect error
SELECT count(*) FROM notes WHERE CAST(code AS INTEGER) IS NOT NULL;
