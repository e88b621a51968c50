-- Concentration of credit by borrower decile.
WITH borrowers AS (
    SELECT sum(outstanding) AS debt,
        ntile(10) OVER (ORDER BY sum(outstanding) DESC, counterparty_id) AS decile
    FROM loan_balances
    WHERE month_end = DATE '2026-12-31'
    GROUP BY counterparty_id
)
SELECT decile, count(*) AS borrower_count, min(debt) AS minimum_debt, sum(debt) AS total_debt,
    sum(sum(debt)) OVER (ORDER BY decile) / sum(sum(debt)) OVER () AS cumulative_share
FROM borrowers
GROUP BY decile
ORDER BY decile;
