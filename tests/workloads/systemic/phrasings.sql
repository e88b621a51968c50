-- Each report is followed by phrasings with the same answer that no rewrite of benchmarks/sql_rewrites.py derives.

-- report: exposure_by_industry
SELECT industry, sum(outstanding), count(DISTINCT counterparty_id)
FROM loan_balances JOIN register USING (counterparty_id) JOIN sectors USING (sector_code)
WHERE month_end = '2026-12-31' GROUP BY ALL ORDER BY ALL;
WITH debts AS (SELECT counterparty_id, sum(outstanding) debt FROM loan_balances WHERE month_end = '2026-12-31' GROUP BY ALL)
SELECT industry, sum(debt), count(*) FROM debts JOIN register USING (counterparty_id) JOIN sectors USING (sector_code)
GROUP BY ALL ORDER BY ALL;
WITH totals AS (
    SELECT sector_code, sum(outstanding) debt, count(DISTINCT counterparty_id) borrowers
    FROM loan_balances JOIN register USING (counterparty_id) WHERE month_end = '2026-12-31' GROUP BY ALL)
SELECT industry, sum(debt), sum(borrowers) FROM totals JOIN sectors USING (sector_code) GROUP BY ALL ORDER BY ALL;
WITH debts AS (
    SELECT counterparty_id, name, rating, industry, sum(outstanding) debt
    FROM loan_balances JOIN register USING (counterparty_id) JOIN sectors USING (sector_code)
    WHERE month_end = '2026-12-31' GROUP BY ALL)
SELECT industry, sum(debt), count(*) FROM debts GROUP BY ALL ORDER BY ALL;
WITH debts AS (SELECT bank_id, counterparty_id, stage, month_end, sum(outstanding) debt FROM loan_balances GROUP BY ALL)
SELECT industry, sum(debt), count(DISTINCT counterparty_id)
FROM debts JOIN register USING (counterparty_id) JOIN sectors USING (sector_code)
WHERE month_end = '2026-12-31' GROUP BY ALL ORDER BY ALL;
SELECT industry, sum(debt), count(*) FROM register r JOIN sectors USING (sector_code), LATERAL (
    SELECT sum(outstanding) debt FROM loan_balances b WHERE b.counterparty_id = r.counterparty_id AND month_end = '2026-12-31')
WHERE debt IS NOT NULL GROUP BY ALL ORDER BY ALL;

-- report: largest_borrowers
SELECT counterparty_id, name, rating, sum(committed_amount) total FROM loans LEFT JOIN register USING (counterparty_id)
GROUP BY ALL ORDER BY total DESC, counterparty_id LIMIT 20;
WITH largest AS (
    SELECT counterparty_id, sum(committed_amount) total FROM loans GROUP BY ALL ORDER BY total DESC, counterparty_id LIMIT 20)
SELECT counterparty_id, name, rating, total FROM largest LEFT JOIN register USING (counterparty_id)
ORDER BY total DESC, counterparty_id;
SELECT counterparty_id, (SELECT name FROM register r WHERE r.counterparty_id = l.counterparty_id),
       (SELECT rating FROM register r WHERE r.counterparty_id = l.counterparty_id), sum(committed_amount) total
FROM loans l GROUP BY counterparty_id ORDER BY total DESC, counterparty_id LIMIT 20;
SELECT counterparty_id, min(name), any_value(rating), sum(committed_amount) total
FROM loans LEFT JOIN register USING (counterparty_id) GROUP BY ALL ORDER BY total DESC, counterparty_id LIMIT 20;
WITH ranked AS (
    SELECT counterparty_id, sum(committed_amount) total, rank() OVER (ORDER BY total DESC, counterparty_id) size_rank
    FROM loans GROUP BY counterparty_id)
SELECT counterparty_id, name, rating, total FROM ranked LEFT JOIN register USING (counterparty_id)
WHERE size_rank <= 20 ORDER BY size_rank;

-- report: largest_groups
SELECT p.counterparty_id, p.name, sum(committed_amount) total
FROM loans JOIN register r USING (counterparty_id) JOIN register p ON p.counterparty_id = r.group_id
GROUP BY ALL ORDER BY total DESC, 1 LIMIT 20;
WITH totals AS (SELECT group_id, sum(committed_amount) total FROM loans JOIN register USING (counterparty_id) GROUP BY ALL)
SELECT t.group_id, name, total FROM totals t JOIN register ON counterparty_id = t.group_id ORDER BY total DESC, 1 LIMIT 20;
WITH debts AS (SELECT counterparty_id, sum(committed_amount) debt FROM loans GROUP BY ALL)
SELECT r.group_id, p.name, sum(debt) total
FROM debts JOIN register r USING (counterparty_id) JOIN register p ON p.counterparty_id = r.group_id
GROUP BY ALL ORDER BY total DESC, 1 LIMIT 20;
SELECT counterparty_id, name, (
    SELECT sum(committed_amount) FROM loans JOIN register r USING (counterparty_id) WHERE r.group_id = p.counterparty_id) total
FROM register p ORDER BY total DESC, 1 LIMIT 20;

-- report: growing_borrowers
SELECT count(*), sum(closing) FROM (
    SELECT sum(outstanding) FILTER (month_end = '2025-12-31') opening, sum(outstanding) FILTER (month_end = '2026-12-31') closing
    FROM loan_balances GROUP BY counterparty_id)
WHERE closing > 2 * opening;
WITH debts AS (SELECT counterparty_id, month_end, sum(outstanding) debt FROM loan_balances GROUP BY ALL)
SELECT count(*), sum(c.debt) FROM debts o JOIN debts c USING (counterparty_id)
WHERE o.month_end = '2025-12-31' AND c.month_end = '2026-12-31' AND c.debt > 2 * o.debt;
WITH debts AS (SELECT counterparty_id, month_end, sum(outstanding) debt FROM loan_balances GROUP BY ALL)
SELECT count(*), sum(closing) FROM (
    SELECT max(CASE WHEN month_end = '2025-12-31' THEN debt END) opening, max(CASE WHEN month_end = '2026-12-31' THEN debt END) closing
    FROM debts GROUP BY counterparty_id)
WHERE closing > 2 * opening;
WITH debts AS (
    SELECT counterparty_id, month_end, sum(outstanding) debt FROM loan_balances
    WHERE month_end IN ('2025-12-31', '2026-12-31') GROUP BY ALL)
SELECT count(*), sum(debt) FROM (FROM debts QUALIFY debt > 2 * lag(debt) OVER (PARTITION BY counterparty_id ORDER BY month_end));

-- report: new_borrowers
SELECT count(*) FROM (
    SELECT counterparty_id FROM loan_balances WHERE month_end = '2026-12-31'
    EXCEPT SELECT counterparty_id FROM loan_balances WHERE month_end = '2025-12-31');
SELECT count(DISTINCT counterparty_id) FROM loan_balances WHERE month_end = '2026-12-31'
AND counterparty_id NOT IN (SELECT counterparty_id FROM loan_balances WHERE month_end = '2025-12-31');
SELECT count(DISTINCT c.counterparty_id) FROM loan_balances c
LEFT JOIN loan_balances o ON o.counterparty_id = c.counterparty_id AND o.month_end = '2025-12-31'
WHERE c.month_end = '2026-12-31' AND o.loan_id IS NULL;
SELECT count(*) FROM (
    SELECT counterparty_id FROM loan_balances GROUP BY ALL
    HAVING count(*) FILTER (month_end = '2026-12-31') > 0 AND count(*) FILTER (month_end = '2025-12-31') = 0);
SELECT count(*) FROM (
    SELECT max(CASE WHEN month_end = '2026-12-31' THEN 1 ELSE 0 END) is_current,
           max(CASE WHEN month_end = '2025-12-31' THEN 1 ELSE 0 END) is_old
    FROM loan_balances GROUP BY counterparty_id)
WHERE is_current = 1 AND is_old = 0;

-- report: main_lenders
WITH debts AS (SELECT bank_id, counterparty_id, sum(committed_amount) debt FROM loans GROUP BY ALL)
SELECT bank_id, count(*), sum(debt) FROM (FROM debts QUALIFY rank() OVER (PARTITION BY counterparty_id ORDER BY debt DESC) = 1)
GROUP BY ALL ORDER BY ALL;
WITH debts AS (SELECT bank_id, counterparty_id, sum(committed_amount) debt FROM loans GROUP BY ALL)
SELECT bank_id, count(*), sum(debt) FROM (FROM debts QUALIFY debt = max(debt) OVER (PARTITION BY counterparty_id))
GROUP BY ALL ORDER BY ALL;
WITH debts AS (SELECT bank_id, counterparty_id, sum(committed_amount) debt FROM loans GROUP BY ALL)
SELECT bank_id, count(*), sum(debt) FROM debts d
WHERE debt = (SELECT max(debt) FROM debts o WHERE o.counterparty_id = d.counterparty_id) GROUP BY ALL ORDER BY ALL;
WITH debts AS (SELECT bank_id, counterparty_id, sum(committed_amount) debt FROM loans GROUP BY ALL)
SELECT bank_id, count(*), sum(debt) FROM debts d
WHERE NOT EXISTS (FROM debts o WHERE o.counterparty_id = d.counterparty_id AND o.debt > d.debt) GROUP BY ALL ORDER BY ALL;
WITH debts AS (SELECT bank_id, counterparty_id, sum(committed_amount) debt FROM loans GROUP BY ALL)
SELECT bank_id, count(*), sum(debt) FROM debts
WHERE (counterparty_id, debt) IN (SELECT counterparty_id, max(debt) FROM debts GROUP BY ALL) GROUP BY ALL ORDER BY ALL;

-- report: latest_grades_by_rating
SELECT rating, grade, count(*) FROM (
    FROM internal_ratings QUALIFY row_number() OVER (PARTITION BY bank_id, counterparty_id ORDER BY rated_on DESC) = 1)
JOIN register USING (counterparty_id) GROUP BY ALL ORDER BY ALL;
SELECT rating, grade, count(*) FROM (SELECT bank_id, counterparty_id, arg_max(grade, rated_on) grade FROM internal_ratings GROUP BY ALL)
JOIN register USING (counterparty_id) GROUP BY ALL ORDER BY ALL;
SELECT rating, grade, count(*) FROM internal_ratings i JOIN register USING (counterparty_id)
WHERE rated_on = (SELECT max(rated_on) FROM internal_ratings o WHERE o.bank_id = i.bank_id AND o.counterparty_id = i.counterparty_id)
GROUP BY ALL ORDER BY ALL;
SELECT rating, grade, count(*) FROM (
    FROM internal_ratings JOIN register USING (counterparty_id)
    QUALIFY row_number() OVER (PARTITION BY bank_id, counterparty_id ORDER BY rated_on DESC) = 1)
GROUP BY ALL ORDER BY ALL;
SELECT rating, grade, count(*) FROM (
    SELECT bank_id, counterparty_id, rating, arg_max(grade, rated_on) grade
    FROM internal_ratings JOIN register USING (counterparty_id) GROUP BY ALL)
GROUP BY ALL ORDER BY ALL;

-- report: downgrades_by_rating
SELECT rating, count(*) FROM (
    FROM internal_ratings QUALIFY grade > lag(grade) OVER (PARTITION BY bank_id, counterparty_id ORDER BY rated_on))
JOIN register USING (counterparty_id) GROUP BY ALL ORDER BY ALL;
SELECT rating, count(*) FROM (
    FROM register JOIN internal_ratings USING (counterparty_id)
    QUALIFY grade > lag(grade) OVER (PARTITION BY bank_id, counterparty_id ORDER BY rated_on))
GROUP BY ALL ORDER BY ALL;

-- report: combined_exposures
SELECT count(*), sum(total) FROM (
    SELECT sum(amount) total FROM (
        SELECT counterparty_id, committed_amount amount FROM loans UNION ALL SELECT counterparty_id, cash_amount FROM repos)
    GROUP BY counterparty_id)
WHERE total > 1000000;
WITH l AS (SELECT counterparty_id, sum(committed_amount) amount FROM loans GROUP BY ALL),
     r AS (SELECT counterparty_id, sum(cash_amount) amount FROM repos GROUP BY ALL)
SELECT count(*), sum(total) FROM (SELECT coalesce(l.amount, 0) + coalesce(r.amount, 0) total FROM l FULL JOIN r USING (counterparty_id))
WHERE total > 1000000;
WITH l AS (SELECT counterparty_id, sum(committed_amount) amount FROM loans GROUP BY ALL),
     r AS (SELECT counterparty_id, sum(cash_amount) amount FROM repos GROUP BY ALL)
SELECT count(*), sum(total) FROM (SELECT sum(amount) total FROM (FROM l UNION ALL FROM r) GROUP BY counterparty_id)
WHERE total > 1000000;
WITH l AS (SELECT counterparty_id, sum(committed_amount) amount FROM loans GROUP BY ALL),
     r AS (SELECT counterparty_id, sum(cash_amount) amount FROM repos GROUP BY ALL),
     ids AS (SELECT counterparty_id FROM loans UNION SELECT counterparty_id FROM repos)
SELECT count(*), sum(total) FROM (
    SELECT coalesce(l.amount, 0) + coalesce(r.amount, 0) total
    FROM ids LEFT JOIN l USING (counterparty_id) LEFT JOIN r USING (counterparty_id))
WHERE total > 1000000;

-- report: instruments_by_rating
WITH l AS (SELECT counterparty_id, sum(committed_amount) amount FROM loans GROUP BY ALL),
     r AS (SELECT counterparty_id, sum(cash_amount) amount FROM repos GROUP BY ALL)
SELECT rating, sum(l.amount), sum(r.amount) FROM register LEFT JOIN l USING (counterparty_id) LEFT JOIN r USING (counterparty_id)
GROUP BY ALL HAVING coalesce(sum(l.amount), sum(r.amount)) IS NOT NULL ORDER BY ALL;
WITH l AS (SELECT counterparty_id, sum(committed_amount) amount FROM loans GROUP BY ALL),
     r AS (SELECT counterparty_id, sum(cash_amount) amount FROM repos GROUP BY ALL)
SELECT rating, sum(l.amount), sum(r.amount) FROM l FULL JOIN r USING (counterparty_id) JOIN register USING (counterparty_id)
GROUP BY ALL ORDER BY ALL;
SELECT rating, sum(loan), sum(repo) FROM (
    SELECT counterparty_id, committed_amount loan, NULL repo FROM loans UNION ALL SELECT counterparty_id, NULL, cash_amount FROM repos)
JOIN register USING (counterparty_id) GROUP BY ALL ORDER BY ALL;

-- report: lending_to_market_participants
SELECT bank_id, sum(committed_amount) FROM loans
WHERE counterparty_id IN (SELECT counterparty_id FROM repos UNION SELECT counterparty_id FROM derivative_positions)
GROUP BY ALL ORDER BY ALL;
SELECT bank_id, sum(committed_amount) FROM loans
WHERE counterparty_id IN (SELECT counterparty_id FROM repos) OR counterparty_id IN (SELECT counterparty_id FROM derivative_positions)
GROUP BY ALL ORDER BY ALL;
SELECT bank_id, sum(committed_amount)
FROM loans JOIN (SELECT counterparty_id FROM repos UNION SELECT counterparty_id FROM derivative_positions) USING (counterparty_id)
GROUP BY ALL ORDER BY ALL;
SELECT bank_id, sum(committed_amount) FROM loans l
LEFT JOIN (SELECT DISTINCT counterparty_id FROM repos) r ON r.counterparty_id = l.counterparty_id
LEFT JOIN (SELECT DISTINCT counterparty_id FROM derivative_positions) d ON d.counterparty_id = l.counterparty_id
WHERE r.counterparty_id IS NOT NULL OR d.counterparty_id IS NOT NULL GROUP BY ALL ORDER BY ALL;

-- report: lending_to_groups_in_default
SELECT bank_id, sum(committed_amount) FROM loans JOIN register USING (counterparty_id)
WHERE group_id IN (SELECT group_id FROM register JOIN loan_balances USING (counterparty_id) WHERE stage = 3)
GROUP BY ALL ORDER BY ALL;
SELECT bank_id, sum(committed_amount) FROM loans WHERE counterparty_id IN (
    SELECT counterparty_id FROM register WHERE group_id IN (
        SELECT group_id FROM register WHERE counterparty_id IN (SELECT counterparty_id FROM loan_balances WHERE stage = 3)))
GROUP BY ALL ORDER BY ALL;
WITH defaulted AS (SELECT DISTINCT group_id FROM register JOIN loan_balances USING (counterparty_id) WHERE stage = 3)
SELECT bank_id, sum(committed_amount) FROM loans JOIN register USING (counterparty_id) JOIN defaulted USING (group_id)
GROUP BY ALL ORDER BY ALL;
SELECT bank_id, sum(committed_amount) FROM loans l WHERE EXISTS (
    FROM register r JOIN register s USING (group_id) JOIN loan_balances b ON b.counterparty_id = s.counterparty_id
    WHERE stage = 3 AND r.counterparty_id = l.counterparty_id)
GROUP BY ALL ORDER BY ALL;

-- report: borrowers_above_sector_share
WITH debts AS (
    SELECT sector_code, counterparty_id, sum(committed_amount) debt FROM loans JOIN register USING (counterparty_id) GROUP BY ALL)
SELECT sector_code, count(*) FROM (FROM debts QUALIFY 100 * debt > sum(debt) OVER (PARTITION BY sector_code)) GROUP BY ALL ORDER BY ALL;
WITH debts AS (
    SELECT sector_code, counterparty_id, sum(committed_amount) debt FROM loans JOIN register USING (counterparty_id) GROUP BY ALL)
SELECT sector_code, count(*) FROM debts d
WHERE 100 * debt > (SELECT sum(debt) FROM debts o WHERE o.sector_code = d.sector_code) GROUP BY ALL ORDER BY ALL;
WITH debts AS (SELECT counterparty_id, sum(committed_amount) debt FROM loans GROUP BY ALL),
     totals AS (SELECT sector_code, sum(committed_amount) total FROM loans JOIN register USING (counterparty_id) GROUP BY ALL)
SELECT sector_code, count(*) FROM debts JOIN register USING (counterparty_id) JOIN totals USING (sector_code)
WHERE 100 * debt > total GROUP BY ALL ORDER BY ALL;

-- report: large_loans_by_rating
SELECT rating, count(*) FROM (
    SELECT bank_id, loan_id, counterparty_id FROM loan_balances GROUP BY ALL HAVING max(outstanding) > 100000)
JOIN register USING (counterparty_id) GROUP BY ALL ORDER BY ALL;
SELECT rating, count(*) FROM (
    SELECT bank_id, loan_id, counterparty_id, rating FROM loan_balances JOIN register USING (counterparty_id)
    GROUP BY ALL HAVING max(outstanding) > 100000)
GROUP BY ALL ORDER BY ALL;

-- report: loan_counts_by_rating
SELECT rating, count(*) FROM loans JOIN register USING (counterparty_id)
WHERE (bank_id, loan_id) IN (SELECT bank_id, loan_id FROM repayments WHERE days_late > 30) GROUP BY ALL ORDER BY ALL;
SELECT rating, count(DISTINCT (bank_id, loan_id))
FROM loans JOIN register USING (counterparty_id) JOIN repayments USING (bank_id, loan_id)
WHERE days_late > 30 GROUP BY ALL ORDER BY ALL;
SELECT rating, count(*) FROM (
    SELECT DISTINCT bank_id, loan_id, rating
    FROM loans JOIN register USING (counterparty_id) JOIN repayments USING (bank_id, loan_id) WHERE days_late > 30)
GROUP BY ALL ORDER BY ALL;

-- report: lending_by_purpose
SELECT purpose, sum(committed_amount) FROM loans GROUP BY ALL ORDER BY ALL;
WITH enriched AS (FROM loans LEFT JOIN register USING (counterparty_id))
SELECT purpose, sum(committed_amount) FROM enriched GROUP BY ALL ORDER BY ALL;
SELECT DISTINCT purpose, (SELECT sum(committed_amount) FROM loans o WHERE o.purpose = l.purpose) FROM loans l ORDER BY ALL;

-- report: shared_borrowers_by_bank
SELECT bank_id, count(DISTINCT counterparty_id) FROM loans l
WHERE EXISTS (FROM loans o WHERE o.counterparty_id = l.counterparty_id AND o.bank_id <> l.bank_id) GROUP BY ALL ORDER BY ALL;
SELECT l.bank_id, count(DISTINCT l.counterparty_id)
FROM loans l JOIN loans o ON o.counterparty_id = l.counterparty_id AND o.bank_id <> l.bank_id GROUP BY ALL ORDER BY ALL;
SELECT bank_id, count(DISTINCT counterparty_id) FROM loans
WHERE counterparty_id IN (SELECT counterparty_id FROM loans GROUP BY ALL HAVING count(DISTINCT bank_id) > 1) GROUP BY ALL ORDER BY ALL;
SELECT bank_id, count(*) FROM (
    FROM (SELECT DISTINCT bank_id, counterparty_id FROM loans) QUALIFY count(*) OVER (PARTITION BY counterparty_id) > 1)
GROUP BY ALL ORDER BY ALL;

-- report: largest_borrower_per_rating
WITH debts AS (SELECT rating, counterparty_id, sum(committed_amount) debt FROM loans JOIN register USING (counterparty_id) GROUP BY ALL)
FROM debts WHERE rating IS NOT NULL QUALIFY row_number() OVER (PARTITION BY rating ORDER BY debt DESC, counterparty_id) = 1 ORDER BY ALL;
WITH debts AS (SELECT rating, counterparty_id, sum(committed_amount) debt FROM loans JOIN register USING (counterparty_id) GROUP BY ALL)
SELECT DISTINCT ON (rating) * FROM debts WHERE rating IS NOT NULL ORDER BY rating, debt DESC, counterparty_id;
WITH debts AS (SELECT counterparty_id, sum(committed_amount) debt FROM loans GROUP BY ALL)
SELECT rating, arg_max(counterparty_id, debt), max(debt) FROM debts JOIN register USING (counterparty_id)
WHERE rating IS NOT NULL GROUP BY ALL ORDER BY ALL;
FROM (SELECT DISTINCT rating FROM register) g, LATERAL (
    SELECT counterparty_id, sum(committed_amount) debt FROM loans JOIN register r USING (counterparty_id)
    WHERE r.rating = g.rating GROUP BY ALL ORDER BY debt DESC, counterparty_id LIMIT 1)
ORDER BY ALL;

-- report: current_exposure_by_rating
SELECT rating, sum(outstanding) FROM loan_balances JOIN register USING (counterparty_id)
WHERE month_end = (SELECT max(month_end) FROM loan_balances) GROUP BY ALL ORDER BY ALL;
SELECT rating, sum(outstanding) FROM loan_balances JOIN register USING (counterparty_id)
WHERE month_end = (SELECT month_end FROM loan_balances ORDER BY month_end DESC LIMIT 1) GROUP BY ALL ORDER BY ALL;
SELECT rating, sum(outstanding) FROM loan_balances JOIN register USING (counterparty_id)
WHERE month_end IN (SELECT max(month_end) FROM loan_balances) GROUP BY ALL ORDER BY ALL;
SELECT rating, sum(outstanding) FROM (FROM loan_balances QUALIFY month_end = max(month_end) OVER ())
JOIN register USING (counterparty_id) GROUP BY ALL ORDER BY ALL;
SELECT rating, sum(outstanding) FROM (FROM loan_balances QUALIFY dense_rank() OVER (ORDER BY month_end DESC) = 1)
JOIN register USING (counterparty_id) GROUP BY ALL ORDER BY ALL;

-- report: largest_loans
SELECT bank_id, loan_id, committed_amount FROM loans ORDER BY 3 DESC, 1, 2 LIMIT 10;
SELECT bank_id, loan_id, committed_amount FROM loans
QUALIFY row_number() OVER (ORDER BY committed_amount DESC, bank_id, loan_id) <= 10 ORDER BY 3 DESC, 1, 2;
