-- Commercial property debt of speculative-grade or unrated borrowers that matures by 2031.
SELECT year(l.matures_on) AS maturity_year, l.purpose, count(*) AS loan_count,
    sum(b.outstanding) AS maturing_amount
FROM loans l
JOIN loan_balances b USING (bank_id, loan_id)
WHERE b.month_end = DATE '2026-12-31'
  AND l.purpose IN ('commercial_property', 'development')
  AND l.matures_on BETWEEN DATE '2027-01-01' AND DATE '2031-12-31'
  AND l.counterparty_id IN (
      SELECT counterparty_id FROM register WHERE rating IN ('BB', 'B', 'CCC') OR rating IS NULL)
GROUP BY ROLLUP (year(l.matures_on), l.purpose)
ORDER BY maturity_year NULLS LAST, l.purpose NULLS LAST;
