-- Firms whose EBITDA no longer covers interest after floating rates rise by 300 basis points.
WITH interest AS (
    SELECT l.counterparty_id, sum(b.outstanding) AS debt,
        sum(b.outstanding * l.interest_rate) AS current_cost,
        sum(b.outstanding * (l.interest_rate + CASE l.rate_type WHEN 'floating' THEN 0.03 ELSE 0 END))
            AS stressed_cost
    FROM loans l
    JOIN loan_balances b ON b.bank_id = l.bank_id AND b.loan_id = l.loan_id
    WHERE b.month_end = DATE '2026-12-31'
    GROUP BY l.counterparty_id
)
SELECT CASE WHEN r.turnover < 2000000 THEN 'micro' WHEN r.turnover < 10000000 THEN 'small'
            WHEN r.turnover < 50000000 THEN 'medium' ELSE 'large' END AS size_class,
    count(*) AS firm_count,
    count(*) FILTER (WHERE r.ebitda < i.current_cost) AS vulnerable_before,
    count(*) FILTER (WHERE r.ebitda < i.stressed_cost) AS vulnerable_after,
    sum(i.debt) FILTER (WHERE r.ebitda < i.stressed_cost) AS debt_at_risk
FROM interest i
JOIN register r ON r.counterparty_id = i.counterparty_id
WHERE r.ebitda IS NOT NULL
GROUP BY size_class
ORDER BY size_class;
