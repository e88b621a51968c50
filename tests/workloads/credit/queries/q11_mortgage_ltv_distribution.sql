-- Current loan-to-value distribution of each bank's residential mortgages.
WITH property AS (
    SELECT bank_id, facility_id, sum(market_value) AS property_value
    FROM collateral
    WHERE collateral_type = 'residential_property'
    GROUP BY ALL
), mortgages AS (
    SELECT bank_id, e.drawn_amount, e.stage, e.drawn_amount / nullif(p.property_value, 0) AS ltv
    FROM exposures e
    JOIN facilities f USING (bank_id, facility_id)
    LEFT JOIN property p USING (bank_id, facility_id)
    WHERE e.month_end = DATE '2026-12-31' AND f.product_code = 'MORT'
)
SELECT bank_id,
    CASE WHEN ltv IS NULL THEN 'e: no valuation' WHEN ltv <= 0.6 THEN 'a: up to 60%'
         WHEN ltv <= 0.8 THEN 'b: 60-80%' WHEN ltv <= 1 THEN 'c: 80-100%'
         ELSE 'd: over 100%' END AS ltv_bucket,
    count(*) AS mortgage_count, sum(drawn_amount) AS loans, count_if(stage = 3) AS default_count
FROM mortgages
GROUP BY ALL
ORDER BY bank_id, ltv_bucket;
