-- The 50 largest groups across loans, netted uncleared derivatives and open reverse repos.
WITH exposures AS (
    SELECT counterparty_id, 'loan' AS instrument, outstanding AS amount
    FROM loan_balances WHERE month_end = DATE '2026-12-31'
    UNION ALL
    SELECT counterparty_id, 'derivative', greatest(sum(fair_value), 0)
    FROM derivative_positions
    WHERE valuation_date = DATE '2026-12-25' AND NOT is_cleared
    GROUP BY bank_id, counterparty_id
    UNION ALL
    SELECT counterparty_id, 'repo', cash_amount
    FROM repos WHERE side = 'lend' AND traded_on + term_days > DATE '2026-12-31'
)
SELECT p.counterparty_id AS parent_id, p.name, p.country_code, sum(e.amount) AS total_exposure,
    sum(CASE WHEN e.instrument = 'derivative' THEN e.amount ELSE 0 END) AS derivative_exposure,
    sum(CASE WHEN e.instrument = 'repo' THEN e.amount ELSE 0 END) AS repo_exposure,
    count(DISTINCT e.counterparty_id) AS entity_count
FROM exposures e
JOIN register r ON r.counterparty_id = e.counterparty_id
JOIN register p ON p.counterparty_id = r.group_id
GROUP BY p.counterparty_id, p.name, p.country_code
ORDER BY total_exposure DESC, parent_id
LIMIT 50;
