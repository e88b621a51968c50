-- Daily overnight rate against government securities, with a seven-day average of volume.
SELECT traded_on, SUM(cash_amount) AS volume,
    SUM(cash_amount * repo_rate) / SUM(cash_amount) AS weighted_rate,
    PERCENTILE_DISC(0.75) WITHIN GROUP (ORDER BY repo_rate) AS p75_rate,
    AVG(CASE WHEN haircut = 0 THEN 1 ELSE 0 END) AS zero_haircut_share,
    AVG(SUM(cash_amount)) OVER (ORDER BY traded_on ROWS BETWEEN 6 PRECEDING AND CURRENT ROW)
        AS moving_average_volume
FROM repos
WHERE term_days = 1 AND security_type = 'government'
GROUP BY traded_on
ORDER BY traded_on;
