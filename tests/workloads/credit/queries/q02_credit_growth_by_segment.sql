-- Monthly credit stock by borrower segment, with month-on-month and year-on-year changes.
WITH stock AS (
    SELECT c.segment, e.month_end, sum(e.drawn_amount) AS loans
    FROM exposures e
    JOIN counterparties c USING (counterparty_id)
    GROUP BY ALL
)
SELECT segment, month_end, loans,
    loans - lag(loans) OVER w AS monthly_change,
    round(100 * (loans / lag(loans, 12) OVER w - 1), 2) AS annual_growth_pct
FROM stock
WINDOW w AS (PARTITION BY segment ORDER BY month_end)
ORDER BY segment, month_end;
