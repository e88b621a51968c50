-- query: patterns
SELECT count(*) FILTER (note LIKE 'frag%'), count(*) FILTER (note ILIKE 'FRAGILE'), count(*) FILTER (note NOT LIKE '%e'),
  count(*) FILTER (note LIKE '100!%!_%' ESCAPE '!'), count(*) FILTER (regexp_matches(note, '^[0-9]+$')) FROM shipments;

-- query: functions
SELECT upper(left(note, 3)) || '-' || substring(origin, 2, 1) AS label, sum(length(note)) FROM shipments GROUP BY 1;

-- query: list_element
SELECT split_part(note, ' ', 2) AS word, count(*) FROM shipments GROUP BY 1;

-- query: empty_and_null
SELECT note, count(*) FROM shipments GROUP BY 1 ORDER BY note NULLS FIRST;

-- query: extremes
SELECT origin, min(note), max(note), min(customer), max(customer) FROM shipments GROUP BY 1;

-- query: secret_comparison
SELECT origin, min(customer) < 'customer-1', max(note) = 'größe', max(customer) IN ('customer-99', 'x') FROM shipments GROUP BY 1;

-- query: secret_case
SELECT origin, CASE WHEN sum(pieces) > 8000 THEN 'busy' ELSE min(destination) END, coalesce(max(note), 'none') FROM shipments GROUP BY 1;

-- query: secret_pattern
SELECT count(*) FROM (SELECT max(note) AS note FROM shipments GROUP BY customer) WHERE note LIKE 'frag%';

-- query: secret_concatenation
SELECT origin || '>' || destination, count(*) FROM shipments GROUP BY origin, destination;

-- query: try_cast
SELECT sum(TRY_CAST(note AS INTEGER)) FROM shipments;

-- query: failed_cast
-- expect error
SELECT sum(CAST(note AS INTEGER)) FROM shipments;

-- query: guarded_cast
SELECT sum(CAST(note AS INTEGER)) FROM shipments WHERE note = '42';

-- query: quoted_names
SELECT count(*) AS "a ""b"", c", count(*) FILTER (note <> 'it''s; --') AS "select" FROM Shipments;
