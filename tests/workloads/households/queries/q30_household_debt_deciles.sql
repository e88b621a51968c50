-- Lorenz curve of household debt, with the provision coverage of each decile.
WITH households AS (
    SELECT p.household_id, sum(s.balance) AS debt, sum(s.provision) AS provisions,
        ntile(10) OVER (ORDER BY sum(s.balance), p.household_id) AS decile
    FROM loan_snapshots s JOIN persons p ON p.person_id = s.person_id
    WHERE s.period_end = DATE '2026-12-31'
    GROUP BY p.household_id
)
SELECT decile, count(*) AS household_count, max(debt) AS upper_bound, sum(provisions) / sum(debt) AS coverage,
    sum(sum(debt)) OVER (ORDER BY decile) / sum(sum(debt)) OVER () AS cumulative_share
FROM households
GROUP BY decile
ORDER BY decile;
