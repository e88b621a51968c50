-- Herfindahl index of lenders in each country and sector, for loans originated in 2026.
SELECT country_code, sector_code, SUM(volume) AS market_volume, COUNT(*) AS active_banks,
    ROUND(SUM(POWER(100 * market_share, 2)), 1) AS herfindahl_index, MAX(market_share) AS largest_share
FROM (
    SELECT r.country_code, r.sector_code, l.bank_id, SUM(l.committed_amount) AS volume,
        SUM(l.committed_amount)
            / SUM(SUM(l.committed_amount)) OVER (PARTITION BY r.country_code, r.sector_code) AS market_share
    FROM loans l
    JOIN register r ON r.counterparty_id = l.counterparty_id
    WHERE EXTRACT(YEAR FROM l.originated_on) = 2026
    GROUP BY r.country_code, r.sector_code, l.bank_id
) shares
GROUP BY country_code, sector_code
ORDER BY country_code, sector_code;
