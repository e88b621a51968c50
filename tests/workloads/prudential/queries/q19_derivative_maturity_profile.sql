-- Notional, gross market value and clearing rate by risk factor and residual maturity.
SELECT risk_factor,
       CASE WHEN matures_on <= DATE '2026-12-31' + INTERVAL 1 YEAR THEN '1: up to 1 year'
            WHEN matures_on <= DATE '2026-12-31' + INTERVAL 5 YEAR THEN '2: 1 to 5 years'
            ELSE '3: over 5 years' END AS maturity_bucket,
       COUNT(*) AS trade_count, SUM(notional) AS gross_notional,
       SUM(ABS(fair_value)) AS gross_market_value,
       ROUND(100 * SUM(CASE WHEN is_cleared THEN notional ELSE 0 END) / SUM(notional), 2) AS cleared_pct
FROM derivatives
GROUP BY 1, 2
ORDER BY 1, 2;
