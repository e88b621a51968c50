-- Institution-specific countercyclical buffer rate, weighted by borrower country.
SELECT b.bank_id, SUM(b.outstanding * c.buffer_rate) / SUM(b.outstanding) AS weighted_buffer_rate,
    SUM(CASE WHEN NOT c.is_euro_area THEN b.outstanding END) AS non_euro_area_exposure
FROM loan_balances b, register r, countries c
WHERE b.counterparty_id = r.counterparty_id
  AND r.country_code = c.country_code
  AND r.sector_code NOT LIKE 'K%'
  AND b.month_end = DATE '2026-12-31'
GROUP BY b.bank_id
ORDER BY b.bank_id;
