-- In each carbon-intensive sector, the ten firms whose debt rose most, if by more than a quarter.
WITH debt AS (
    SELECT counterparty_id,
        sum(CASE WHEN month_end = DATE '2025-12-31' THEN outstanding ELSE 0 END) AS debt_2025,
        sum(CASE WHEN month_end = DATE '2026-12-31' THEN outstanding ELSE 0 END) AS debt_2026
    FROM loan_balances
    WHERE month_end IN (DATE '2025-12-31', DATE '2026-12-31')
    GROUP BY counterparty_id
), ranked AS (
    SELECT s.sector_name, r.name, d.debt_2025, d.debt_2026,
        round(r.turnover / 1e6 * s.emission_intensity * least(d.debt_2026 / r.total_assets, 1), 1)
            AS financed_emissions,
        rank() OVER (PARTITION BY s.sector_name
                     ORDER BY d.debt_2026 - d.debt_2025 DESC, d.counterparty_id) AS growth_rank
    FROM debt d
    JOIN register r ON r.counterparty_id = d.counterparty_id
    JOIN sectors s ON s.sector_code = r.sector_code
    WHERE s.emission_intensity >= 800 AND r.total_assets > 0 AND d.debt_2026 > 1.25 * d.debt_2025
)
SELECT * FROM ranked WHERE growth_rank <= 10 ORDER BY sector_name, growth_rank;
