-- Corporate guarantors whose guarantees to all banks exceed three times EBITDA.
SELECT c.company_id, c.company_name, s.ebitda, SUM(g.guaranteed_amount) AS guaranteed,
    COUNT(DISTINCT g.company_id) AS borrowers, COUNT(DISTINCT g.bank_id) AS lenders,
    SUM(CASE WHEN b.group_id = c.group_id THEN g.guaranteed_amount ELSE 0 END) AS intragroup
FROM guarantees g
JOIN companies c ON c.company_id = g.guarantor_id
JOIN financial_statements s ON s.company_id = c.company_id
LEFT JOIN companies b ON b.company_id = g.company_id
WHERE s.fiscal_year = (SELECT MAX(x.fiscal_year) FROM financial_statements x WHERE x.company_id = c.company_id)
GROUP BY c.company_id, c.company_name, s.ebitda
HAVING SUM(g.guaranteed_amount) > 3 * s.ebitda
ORDER BY guaranteed DESC, c.company_id
LIMIT 50;
