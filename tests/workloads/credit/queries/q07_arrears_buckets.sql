-- Ageing of past-due loans at the quarter-ends of 2026.
SELECT bank_id, month_end,
    CASE WHEN days_past_due <= 30 THEN '1: 1-30'
         WHEN days_past_due <= 90 THEN '2: 31-90'
         WHEN days_past_due <= 180 THEN '3: 91-180'
         WHEN days_past_due <= 365 THEN '4: 181-365'
         ELSE '5: over 365' END AS bucket,
    count(*) AS facility_count, sum(drawn_amount) AS loans, sum(provision) AS provisions
FROM exposures
WHERE days_past_due > 0 AND year(month_end) = 2026 AND month(month_end) IN (3, 6, 9, 12)
GROUP BY bank_id, month_end, bucket
ORDER BY bank_id, month_end, bucket;
