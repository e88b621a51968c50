-- query: rows
SELECT site, visit_id, cost FROM visits ORDER BY cost DESC NULLS LAST, site, visit_id;

-- query: top_k
SELECT patient_id, sum(cost) AS total FROM visits GROUP BY 1 ORDER BY total DESC, 1 LIMIT 3;

-- query: ties_at_the_limit
SELECT cost FROM visits WHERE cost <= 100 ORDER BY cost DESC LIMIT 2;

-- query: offset
SELECT days FROM visits ORDER BY days LIMIT 5 OFFSET 4;

-- query: offset_only
SELECT diagnosis FROM visits GROUP BY 1 ORDER BY 1 NULLS FIRST OFFSET 2;

-- query: offset_past_the_end
SELECT days FROM visits ORDER BY days LIMIT 5 OFFSET 100;

-- query: limit_zero
SELECT count(*) FROM visits LIMIT 0;

-- query: limit_above_row_count
SELECT drug, count(*) FROM prescriptions GROUP BY 1 ORDER BY 1 DESC LIMIT 1000;

-- query: limit_null
SELECT drug FROM prescriptions GROUP BY 1 ORDER BY 1 LIMIT NULL;

-- query: limit_without_order
SELECT count(*) FROM (SELECT * FROM visits LIMIT 7);

-- query: nested_limits
SELECT * FROM (SELECT days FROM visits ORDER BY days DESC LIMIT 6 OFFSET 1) LIMIT 9 OFFSET 2;

-- query: reordered_top_k
SELECT * FROM (SELECT days FROM visits ORDER BY days DESC LIMIT 4) ORDER BY days;

-- query: aggregate_of_top_k
SELECT sum(cost) FROM (SELECT cost FROM visits ORDER BY cost DESC LIMIT 4);

-- query: join_of_top_k
SELECT name FROM (SELECT patient_id FROM visits GROUP BY 1 ORDER BY sum(days) DESC LIMIT 2) JOIN patients USING (patient_id);

-- query: hidden_key
SELECT diagnosis FROM visits GROUP BY 1 ORDER BY avg(days) DESC, 1;

-- query: strings
SELECT name, count(*) FROM visits JOIN patients USING (patient_id) GROUP BY 1 ORDER BY name DESC;
