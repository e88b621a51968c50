-- Risk-weighted exposure to rated firms under the bank's grade and under the office's grade.
WITH ead AS (
    SELECT e.bank_id, e.counterparty_id,
        sum(e.drawn_amount + p.conversion_factor * e.undrawn_amount) AS amount
    FROM exposures e
    JOIN facilities f ON f.bank_id = e.bank_id AND f.facility_id = e.facility_id
    JOIN products p ON p.product_code = f.product_code
    WHERE e.month_end = DATE '2026-12-31'
    GROUP BY e.bank_id, e.counterparty_id
)
SELECT ead.bank_id, c.segment, sum(ead.amount) AS exposure_at_default,
    sum(ead.amount * bank_scale.risk_weight) AS bank_rwa,
    sum(ead.amount * office_scale.risk_weight) AS office_rwa,
    count(*) FILTER (WHERE c.office_grade - r.grade >= 2) AS two_notches_better_count
FROM ead
JOIN internal_ratings r ON r.bank_id = ead.bank_id AND r.counterparty_id = ead.counterparty_id
    AND r.quarter_end = DATE '2026-12-31'
JOIN counterparties c ON c.counterparty_id = ead.counterparty_id
JOIN rating_scale bank_scale ON bank_scale.grade = r.grade
JOIN rating_scale office_scale ON office_scale.grade = c.office_grade
GROUP BY ead.bank_id, c.segment
ORDER BY ead.bank_id, c.segment;
