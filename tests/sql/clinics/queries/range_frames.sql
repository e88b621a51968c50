-- query: days_preceding
SELECT site, visit_id, count(*) OVER w, sum(cost) OVER w, avg(cost) OVER w
FROM visits WINDOW w AS (PARTITION BY patient_id ORDER BY admitted RANGE INTERVAL 90 DAYS PRECEDING);

-- query: months_around
SELECT site, visit_id, count(*) OVER w, sum(cost) OVER w
FROM visits WINDOW w AS (ORDER BY admitted RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND INTERVAL 2 MONTHS FOLLOWING);

-- query: descending_with_ties
SELECT site, visit_id, count(*) OVER w, sum(cost) OVER w, avg(days) OVER w
FROM visits WINDOW w AS (ORDER BY days DESC RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING);

-- query: null_keys_preceding
SELECT site, visit_id, count(*) OVER w, sum(cost) OVER w
FROM visits WINDOW w AS (ORDER BY patient_id RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING);

-- query: null_keys_unbounded_start
SELECT site, visit_id, count(*) OVER w, sum(cost) OVER w
FROM visits WINDOW w AS (ORDER BY patient_id NULLS FIRST RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING);

-- query: null_keys_unbounded_end
SELECT site, visit_id, count(*) OVER w, sum(cost) OVER w
FROM visits WINDOW w AS (ORDER BY patient_id DESC RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING);

-- query: decimal_key_with_filter
SELECT site, visit_id, count(diagnosis) OVER w, sum(days) FILTER (is_urgent) OVER w
FROM visits WINDOW w AS (PARTITION BY site ORDER BY cost RANGE BETWEEN CURRENT ROW AND 24.755 FOLLOWING);

-- query: start_after_end
SELECT site, visit_id, count(cost) OVER w, sum(cost) OVER w, avg(cost) OVER w
FROM visits WINDOW w AS (ORDER BY patient_id RANGE BETWEEN 1 PRECEDING AND 3 PRECEDING);

-- query: different_frames
SELECT site, visit_id, sum(days) OVER (ORDER BY days RANGE 0 PRECEDING), sum(days) OVER (ORDER BY days RANGE 2 PRECEDING),
  rank() OVER (ORDER BY days)
FROM visits;

-- query: secret_input
SELECT patient_id, sum(total) OVER w
FROM (SELECT patient_id, sum(cost) AS total FROM visits GROUP BY 1) WINDOW w AS (ORDER BY patient_id RANGE 2 PRECEDING);

-- query: aggregated
SELECT year(admitted), count(DISTINCT patient_id), max(recent)
FROM (SELECT *, count(*) OVER (PARTITION BY patient_id ORDER BY admitted RANGE INTERVAL 60 DAYS PRECEDING) AS recent FROM visits)
WHERE recent >= 2 GROUP BY 1;

-- query: correlated
SELECT patient_id, (SELECT max(total) FROM (
  SELECT sum(cost) OVER (ORDER BY days RANGE 1 PRECEDING) AS total FROM visits v WHERE v.patient_id = p.patient_id))
FROM patients p;

-- query: empty_input
SELECT count(*), max(total) FROM (SELECT sum(amount) OVER (ORDER BY patient_id RANGE 1 PRECEDING) AS total FROM recalls);

-- query: double_sum
-- expect import refusal: sum over a RANGE frame
SELECT sum(weight) OVER (ORDER BY birth_year RANGE 2 PRECEDING) FROM patients;

-- query: negative_offset
-- expect import refusal: RANGE offset that is negative
SELECT count(*) OVER (ORDER BY admitted RANGE INTERVAL (-2) DAYS PRECEDING) FROM visits;

-- query: variable_offset
-- expect import refusal: not constant
SELECT count(*) OVER (ORDER BY days RANGE visit_id PRECEDING) FROM visits;
