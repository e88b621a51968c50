-- Indebted households and non-performing debt by district, province and country.
SELECT coalesce(d.province, 'All provinces') AS province_label, coalesce(d.district_name, 'All districts') AS district_label,
    count(DISTINCT p.household_id) AS household_count, sum(s.balance) AS debt,
    sum(CASE WHEN s.stage = 3 THEN s.balance ELSE 0 END) / sum(s.balance) AS non_performing_ratio
FROM loan_snapshots s JOIN persons p USING (person_id) JOIN districts d USING (district_code)
WHERE s.period_end = DATE '2026-12-31'
GROUP BY ROLLUP (d.province, d.district_name)
ORDER BY province_label, district_label;
