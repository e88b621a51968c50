-- Pairs of companies that open letters of credit in favor of each other.
WITH flows AS (
    SELECT company_id, beneficiary_id, sum(face_amount) AS amount FROM trade_instruments
    WHERE instrument_type = 'letter_of_credit' AND beneficiary_id IS NOT NULL
    GROUP BY company_id, beneficiary_id
)
SELECT x.company_name AS first_company, y.company_name AS second_company,
    least(a.amount, b.amount) AS reciprocal_amount, coalesce(x.group_id = y.group_id, false) AS is_same_group
FROM flows a
JOIN flows b ON b.company_id = a.beneficiary_id AND b.beneficiary_id = a.company_id
JOIN companies x ON x.company_id = a.company_id
JOIN companies y ON y.company_id = b.company_id
WHERE a.company_id < b.company_id
ORDER BY reciprocal_amount DESC, a.company_id, b.company_id
LIMIT 100;
