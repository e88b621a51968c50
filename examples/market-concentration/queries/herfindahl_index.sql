-- How concentrated is the market? The Herfindahl-Hirschman index is the sum of the squared market shares, in percent.
WITH revenues AS (
    SELECT company_id, SUM(price) AS revenue
    FROM trips
    WHERE price > 0
    GROUP BY company_id
), market_shares AS (
    SELECT 100 * revenue / (SELECT SUM(revenue) FROM revenues) AS percent
    FROM revenues
)
SELECT ROUND(SUM(percent * percent), 1) AS herfindahl_index
FROM market_shares;
