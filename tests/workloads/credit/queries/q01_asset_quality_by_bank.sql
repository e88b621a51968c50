-- Loan book, NPL ratio, stage 2 ratio and NPL coverage of each bank at the reference date.
SELECT bank_id,
    count(*) AS facility_count,
    sum(drawn_amount) AS gross_loans,
    round(100 * sum(drawn_amount) FILTER (WHERE stage = 3) / sum(drawn_amount), 2) AS npl_pct,
    round(100 * sum(drawn_amount) FILTER (WHERE stage = 2) / sum(drawn_amount), 2) AS stage2_pct,
    round(100 * sum(provision) FILTER (WHERE stage = 3)
        / nullif(sum(drawn_amount) FILTER (WHERE stage = 3), 0), 2) AS npl_coverage_pct
FROM exposures
WHERE month_end = DATE '2026-12-31'
GROUP BY bank_id
ORDER BY bank_id;
