-- Guarantees by the relationship between guarantor and borrower, with the weakly rated part.
SELECT g.bank_id,
       CASE WHEN borrower.group_id = guarantor.group_id THEN 'same group'
            WHEN borrower.sector_code = guarantor.sector_code THEN 'same sector'
            ELSE 'unrelated' END AS relationship,
       COUNT(*) AS guarantee_count,
       SUM(g.guaranteed_amount) AS guaranteed,
       SUM(CASE WHEN guarantor.office_grade >= 8 THEN g.guaranteed_amount ELSE 0 END) AS weakly_rated
FROM guarantees g
JOIN counterparties borrower ON borrower.counterparty_id = g.counterparty_id
JOIN counterparties guarantor ON guarantor.counterparty_id = g.guarantor_id
WHERE g.expires_on > '2026-12-31'
GROUP BY 1, 2
ORDER BY 1, 2;
