-- Concessions by year, bank and type.
SELECT extract(year FROM grant_date) AS grant_year, bank_id, measure, count(*) AS measure_count,
    sum(forborne_amount) AS amount, avg(duration_months) AS average_duration
FROM forbearance_measures
GROUP BY grant_year, bank_id, measure
ORDER BY grant_year, bank_id, measure;
