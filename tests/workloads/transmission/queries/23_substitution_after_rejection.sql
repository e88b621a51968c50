-- Rejected company requests of the first three quarters after which another bank granted one within 90 days.
WITH rejections AS (
    SELECT b.size_class, q.requested_amount,
           EXISTS (SELECT 1 FROM loan_requests g
                   WHERE g.borrower_id = q.borrower_id AND g.bank_id <> q.bank_id AND g.is_granted
                     AND g.decision_date BETWEEN q.decision_date AND q.decision_date + 90) AS is_substituted
    FROM loan_requests q
    JOIN borrowers b ON b.borrower_id = q.borrower_id
    WHERE NOT q.is_granted AND q.decision_date <= DATE '2026-09-30' AND b.borrower_type = 'company'
)
SELECT size_class, COUNT(*) AS rejected_requests, COUNT(*) FILTER (WHERE is_substituted) AS substituted_requests,
       SUM(requested_amount) FILTER (WHERE NOT is_substituted) AS unmet_demand
FROM rejections
GROUP BY size_class
ORDER BY size_class;
