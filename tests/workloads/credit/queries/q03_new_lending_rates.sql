-- Volume, volume-weighted rate and floating-rate share of new business in each quarter of 2026.
SELECT p.product_name,
       EXTRACT(QUARTER FROM f.originated_on) AS origination_quarter,
       COUNT(*) AS contract_count,
       SUM(f.committed_amount) AS volume,
       ROUND(100 * SUM(f.committed_amount * f.interest_rate) / SUM(f.committed_amount), 3) AS rate_pct,
       ROUND(SUM(CASE WHEN f.rate_type = 'floating' THEN f.committed_amount ELSE 0 END)
             / SUM(f.committed_amount), 4) AS floating_share
FROM facilities f, products p
WHERE f.product_code = p.product_code
  AND f.originated_on BETWEEN '2026-01-01' AND '2026-12-31'
GROUP BY 1, 2
ORDER BY 1, 2;
