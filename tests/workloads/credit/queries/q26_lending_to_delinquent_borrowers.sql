-- Credit granted in 2026 to borrowers over 30 days past due at any bank in the last quarter of 2025.
SELECT f.bank_id, COUNT(*) AS contract_count, SUM(f.committed_amount) AS volume,
       ROUND(100 * AVG(f.interest_rate), 3) AS mean_rate_pct,
       ROUND(100 * SUM(f.committed_amount)
             / (SELECT SUM(a.committed_amount)
                FROM facilities a
                WHERE a.bank_id = f.bank_id AND a.originated_on >= '2026-01-01'), 2) AS new_lending_pct
FROM facilities f
WHERE f.originated_on >= '2026-01-01'
  AND f.counterparty_id IN (SELECT counterparty_id
                            FROM exposures
                            WHERE days_past_due > 30
                              AND month_end BETWEEN '2025-10-01' AND '2025-12-31')
GROUP BY f.bank_id
ORDER BY f.bank_id;
