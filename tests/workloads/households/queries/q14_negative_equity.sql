-- Negative equity under each house price scenario. All mortgages on a property are added.
WITH property_debt AS (
    SELECT m.title_number, SUM(s.balance) AS debt
      FROM mortgages m
      JOIN loan_snapshots s ON s.bank_id = m.bank_id AND s.loan_id = m.loan_id
     WHERE s.period_end = DATE '2026-12-31'
     GROUP BY m.title_number
)
SELECT h.scenario, d.province, COUNT(*) AS property_count,
       COUNT(CASE WHEN x.debt > p.current_value * (1 + h.price_change) THEN 1 END) AS negative_equity_count,
       SUM(GREATEST(x.debt - p.current_value * (1 + h.price_change), 0)) AS shortfall
  FROM property_debt x
  JOIN properties p ON p.title_number = x.title_number
  JOIN districts d ON d.district_code = p.district_code
  JOIN house_price_scenarios h ON h.province = d.province
 GROUP BY h.scenario, d.province
 ORDER BY h.scenario, d.province;
