-- Each bank's five largest company groups, relative to its Tier 1 capital.
WITH group_exposures AS (
    SELECT p.bank_id, b.group_id, SUM(p.outstanding + p.undrawn) AS exposure
    FROM credit_positions p
    JOIN borrowers b ON b.borrower_id = p.borrower_id
    WHERE p.month_end = DATE '2026-12-31' AND b.group_id IS NOT NULL
    GROUP BY p.bank_id, b.group_id
), ranked AS (
    SELECT *, ROW_NUMBER() OVER (PARTITION BY bank_id ORDER BY exposure DESC, group_id) AS exposure_rank
    FROM group_exposures
)
SELECT r.bank_id, r.exposure_rank, r.group_id, r.exposure, ROUND(100 * r.exposure / s.tier1_capital, 2) AS tier1_pct
FROM ranked r
JOIN balance_sheets s ON s.bank_id = r.bank_id AND s.month_end = DATE '2026-12-31'
WHERE r.exposure_rank <= 5
ORDER BY r.bank_id, r.exposure_rank;
