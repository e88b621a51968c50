-- query: operand_reads_both_inputs
SELECT avg(DATE '2026-12-31' - greatest(e.d, p.due)), sum(coalesce(p.due, e.d) - DATE '2020-01-01')
FROM events e JOIN postings p USING (account) WHERE e.d BETWEEN DATE '2000-01-01' AND DATE '2100-01-01' AND p.account <> 9;

-- query: date_diff_of_case
SELECT sum(date_diff('month', CASE WHEN e.id > 2 THEN e.d ELSE p.due END, p.due)), sum(e.d + p.account - p.due)
FROM events e JOIN postings p USING (account) WHERE e.d BETWEEN DATE '2000-01-01' AND DATE '2100-01-01' AND p.account <> 9;
