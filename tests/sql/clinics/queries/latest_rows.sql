-- query: latest_date
SELECT site, count(*), sum(cost) FROM visits WHERE admitted = (SELECT max(admitted) FROM visits) GROUP BY site;

-- query: latest_per_key
SELECT count(*), sum(days) FROM visits v
WHERE admitted = (SELECT max(admitted) FROM visits w WHERE w.patient_id = v.patient_id);

-- query: smallest_of_nullable_groups
SELECT count(*), sum(v.days) FROM visits v
JOIN (SELECT diagnosis, min(cost) AS cost FROM visits GROUP BY diagnosis) m
  ON v.diagnosis IS NOT DISTINCT FROM m.diagnosis AND v.cost IS NOT DISTINCT FROM m.cost;

-- query: maximum_of_fewer_rows
SELECT count(*) FROM visits WHERE days = (SELECT max(days) FROM visits WHERE is_urgent AND site = 2);
