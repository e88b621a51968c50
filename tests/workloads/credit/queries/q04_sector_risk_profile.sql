-- Corporate lending by sector: borrowers, portfolio share and NPL ratio.
SELECT s.sector_name, s.is_carbon_intensive,
    count(DISTINCT e.counterparty_id) AS borrower_count,
    sum(e.drawn_amount) AS loans,
    round(100 * sum(e.drawn_amount) / sum(sum(e.drawn_amount)) OVER (), 2) AS portfolio_pct,
    round(100 * sum(CASE WHEN e.stage = 3 THEN e.drawn_amount ELSE 0 END)
        / sum(e.drawn_amount), 2) AS npl_pct
FROM exposures e
JOIN counterparties c ON c.counterparty_id = e.counterparty_id
JOIN sectors s ON s.sector_code = c.sector_code
WHERE e.month_end = DATE '2026-12-31'
GROUP BY s.sector_name, s.is_carbon_intensive
ORDER BY loans DESC, s.sector_name;
