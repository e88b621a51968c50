-- Approvals within 30 days after another bank rejected the same person for the same product.
SELECT r.bank_id AS rejecting_bank_id, a.bank_id AS approving_bank_id,
    count(DISTINCT a.person_id) AS person_count, avg(a.application_date - r.application_date) AS average_gap_days
FROM applications r
JOIN applications a
    ON a.person_id = r.person_id AND a.product = r.product AND a.bank_id <> r.bank_id
    AND a.application_date BETWEEN r.application_date AND r.application_date + 30
WHERE r.decision = 'rejected' AND a.decision = 'approved'
GROUP BY r.bank_id, a.bank_id
ORDER BY rejecting_bank_id, approving_bank_id;
