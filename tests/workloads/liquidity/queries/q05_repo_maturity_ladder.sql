-- Contractual cash flows of the repos open at year-end.
SELECT bank_id,
    CASE WHEN maturity_date - DATE '2026-12-31' <= 7 THEN '1: one week'
         WHEN maturity_date - DATE '2026-12-31' <= 30 THEN '2: one month'
         WHEN maturity_date - DATE '2026-12-31' <= 90 THEN '3: three months'
         ELSE '4: longer' END AS bucket,
    count(*) AS repo_count,
    sum(CASE side WHEN 'lend' THEN cash_amount ELSE -cash_amount END) AS net_inflow
FROM repos
WHERE maturity_date > DATE '2026-12-31'
GROUP BY bank_id, bucket
ORDER BY bank_id, bucket;
