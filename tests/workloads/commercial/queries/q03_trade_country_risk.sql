-- Unexpired trade finance by partner country and instrument.
SELECT k.country_name, k.risk_category, t.instrument_type, COUNT(*) AS instruments, SUM(t.face_amount) AS outstanding
FROM trade_instruments t, countries k
WHERE k.country_code = t.partner_country AND t.issued_on + t.tenor_days > DATE '2026-12-31' AND NOT t.is_called
GROUP BY 1, 2, 3
ORDER BY k.risk_category DESC, k.country_name, t.instrument_type;
