-- query: distance_between_owners
SELECT a.site, b.site, count(*), count(DISTINCT a.patient_id) FROM visits a JOIN visits b
ON a.patient_id = b.patient_id AND a.site < b.site AND abs(a.admitted - b.admitted) <= 45 GROUP BY ALL;

-- query: other_owner
SELECT a.site, count(*), sum(b.cost) FROM visits a JOIN visits b
ON a.patient_id = b.patient_id AND a.site <> b.site AND b.admitted BETWEEN a.admitted AND a.admitted + 60 GROUP BY 1;

-- query: bounds_from_probe_row
SELECT site, count(*) FROM visits v WHERE NOT EXISTS (
  FROM prescriptions p WHERE p.patient_id = v.patient_id AND p.issued BETWEEN v.admitted AND v.admitted + v.days) GROUP BY 1;

-- query: open_end
SELECT site, count(*) FROM visits v WHERE EXISTS (
  FROM prescriptions p WHERE p.patient_id = v.patient_id AND p.issued <= v.admitted AND (p.dose IS NULL OR v.admitted < p.issued + 45)) GROUP BY 1;

-- query: date_diff
SELECT drug, count(*) FROM visits v JOIN prescriptions p
ON p.patient_id = v.patient_id AND date_diff('day', v.admitted, p.issued) BETWEEN 0 AND 20 GROUP BY 1;

-- query: interval_around_a_constant
SELECT count(*) FROM visits v
WHERE NOT EXISTS (FROM prescriptions p WHERE p.patient_id = v.patient_id AND 5 BETWEEN v.days AND v.days + 3);
