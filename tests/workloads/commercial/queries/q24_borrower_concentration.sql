-- Distribution and Herfindahl index of consolidated commitments within each sector.
WITH borrowers AS (
    SELECT c.sector_code, e.company_id, CAST(SUM(e.drawn + e.undrawn) AS DOUBLE) AS exposure
    FROM exposures e JOIN companies c ON c.company_id = e.company_id
    WHERE e.month_end = DATE '2026-12-31'
    GROUP BY c.sector_code, e.company_id
)
SELECT sector_code, COUNT(*) AS borrower_count, SUM(exposure) / (SELECT SUM(exposure) FROM borrowers) AS system_share,
    PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY exposure) AS median_exposure,
    PERCENTILE_CONT(0.99) WITHIN GROUP (ORDER BY exposure) AS p99_exposure,
    10000 * SUM(exposure * exposure) / POWER(SUM(exposure), 2) AS herfindahl_index
FROM borrowers
GROUP BY sector_code
ORDER BY sector_code;
