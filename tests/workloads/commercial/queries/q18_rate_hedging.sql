-- Floating-rate debt not hedged at any bank, and borrowers for whom 200 basis points exceed a tenth of EBITDA.
WITH floating AS (
    SELECT e.company_id, sum(e.drawn) AS debt
    FROM exposures e JOIN facilities f ON f.bank_id = e.bank_id AND f.facility_id = e.facility_id
    WHERE e.month_end = DATE '2026-12-31' AND f.is_floating
    GROUP BY e.company_id
), hedges AS (
    SELECT company_id, sum(notional) AS hedged FROM hedge_valuations
    WHERE month_end = DATE '2026-12-31' AND hedge_type IN ('rate_swap', 'rate_cap')
    GROUP BY company_id
)
SELECT sector_name, count(*) AS borrowers, sum(debt) AS floating_debt,
    sum(greatest(debt - coalesce(hedged, 0), 0)) AS unhedged_debt,
    sum(CASE WHEN 0.02 * (debt - coalesce(hedged, 0)) > 0.1 * greatest(ebitda, 0) THEN 1 ELSE 0 END) AS vulnerable_borrowers
FROM floating
LEFT JOIN hedges USING (company_id)
JOIN companies USING (company_id)
JOIN financial_statements USING (company_id)
JOIN sectors USING (sector_code)
WHERE fiscal_year = 2025
GROUP BY sector_name
ORDER BY unhedged_debt DESC, sector_name;
