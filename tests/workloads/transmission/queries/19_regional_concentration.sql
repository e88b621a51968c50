-- Herfindahl-Hirschman index, largest market share and average rate of each regional product market.
WITH bank_volumes AS (
    SELECT b.region_code, p.product, p.bank_id, SUM(p.outstanding) AS volume,
           SUM(p.outstanding * p.interest_rate) AS weighted_rate
    FROM credit_positions p
    JOIN borrowers b ON b.borrower_id = p.borrower_id
    WHERE p.month_end = DATE '2026-12-31' AND p.outstanding > 0
    GROUP BY b.region_code, p.product, p.bank_id
), market_shares AS (
    SELECT *, CAST(100 * volume / SUM(volume) OVER (PARTITION BY region_code, product) AS DECIMAL(7, 4)) AS share_pct
    FROM bank_volumes
)
SELECT region_code, product, COUNT(*) AS bank_count, ROUND(SUM(share_pct * share_pct)) AS hhi,
       MAX(share_pct) AS largest_share_pct, ROUND(SUM(weighted_rate) / SUM(volume), 3) AS average_rate
FROM market_shares
GROUP BY region_code, product
ORDER BY region_code, product;
