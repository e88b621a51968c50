-- query: sum_product
SELECT sum(p.amount * 100) FROM postings p JOIN accounts a USING (account);

-- query: sum_key_product
SELECT sum(p.account * 1000) FROM postings p JOIN accounts a USING (account);

-- query: sum_date_sum
SELECT sum((p.due + 30 - DATE '2026-01-01')) FROM postings p JOIN accounts a USING (account);

-- query: filter_key_product
SELECT count(*) FROM postings p JOIN accounts a USING (account) WHERE p.account * 1000 > 1;

-- query: filter_date_sum
SELECT count(*) FROM postings p JOIN accounts a USING (account) WHERE (p.due + 30 - DATE '2026-01-01') > 1;

-- query: filter_product
SELECT count(*) FROM postings p JOIN accounts a USING (account) WHERE p.amount * 100 > 1;

-- query: output_cast
SELECT p.code::INTEGER FROM postings p JOIN accounts a USING (account);

-- query: group_key_logarithm
SELECT ln(p.amount), count(*) FROM postings p JOIN accounts a USING (account) GROUP BY 1;

-- query: distinct_and_median_date_sum
SELECT tier, count(DISTINCT (p.due + 30 - DATE '2026-01-01')), median((p.due + 30 - DATE '2026-01-01'))
FROM postings p JOIN accounts a USING (account) GROUP BY 1;

-- query: both_inputs_date_trunc
SELECT sum(month(date_trunc('month', p.due)) * tier), max(month(date_trunc('month', p.due)) + tier) FROM postings p JOIN accounts a USING (account);

-- query: comparison_date_unit
SELECT count(*) FROM postings p JOIN accounts a USING (account) WHERE date_part(p.unit, DATE '2026-01-01') > tier;

-- query: pair_inequality_product
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE p.amount * 100 > low;

-- query: pair_inequality_key_product
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE p.account * 1000 > low;

-- query: pair_inequality_date_sum
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE (p.due + 30 - DATE '2026-01-01') > low;

-- query: pair_interval_key_product
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE p.account * 1000 BETWEEN low AND high;

-- query: pair_interval_date_sum
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE (p.due + 30 - DATE '2026-01-01') BETWEEN low AND high;

-- query: pair_interval_product
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE p.amount * 100 BETWEEN low AND high;

-- query: pair_inequality_in_groups_cast
SELECT l.account, sum(amount) FROM postings p JOIN limits l USING (account) WHERE high >= p.code::INTEGER GROUP BY 1;

-- query: pair_equality_logarithm
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE ln(p.amount) = low;

-- query: pair_equality_key_product
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE p.account * 1000 = low;

-- query: pair_equality_date_sum
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE (p.due + 30 - DATE '2026-01-01') = low;

-- query: pair_equality_product
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE p.amount * 100 = low;

-- query: pair_difference_date_sum
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE (p.due + 30 - DATE '2026-01-01') <> low;

-- query: pair_distance_date_trunc
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE abs(month(date_trunc('month', p.due)) - low) < 200;

-- query: pair_disjunction_date_unit
SELECT count(*) FROM postings p JOIN limits l USING (account) WHERE date_part(p.unit, DATE '2026-01-01') > low OR high IS NULL;

-- query: pair_sums_product
SELECT sum(p.amount * 100), sum(p.amount * 100 * low), min(p.amount * 100) FROM postings p JOIN limits l USING (account);

-- query: public_key_key_product
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN months m ON p.account * 1000 = m.rate;

-- query: public_key_date_sum
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN months m ON (p.due + 30 - DATE '2026-01-01') = m.rate;

-- query: public_key_product
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN months m ON p.amount * 100 = m.rate;

-- query: private_key_cast
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN limits l ON p.code::INTEGER = l.low;

-- query: private_key_key_product
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN limits l ON p.account * 1000 = l.low;

-- query: private_key_date_sum
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN limits l ON (p.due + 30 - DATE '2026-01-01') = l.low;

-- query: private_key_product
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN limits l ON p.amount * 100 = l.low;

-- query: left_join_key_logarithm
SELECT count(m.rate) FROM postings p JOIN accounts a USING (account) LEFT JOIN months m ON ln(p.amount) = m.rate;

-- query: later_inequality_date_sum
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN limits l ON l.account = a.account AND (p.due + 30 - DATE '2026-01-01') < l.low;

-- query: later_filter_date_trunc
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN months m ON m.rate = a.tier + 1
WHERE month(date_trunc('month', p.due)) > m.rate;

-- query: in_subquery_date_unit
SELECT count(*) FROM postings p JOIN accounts a USING (account) WHERE date_part(p.unit, DATE '2026-01-01') IN (SELECT low FROM limits);

-- query: not_in_subquery_product
SELECT count(*) FROM postings p JOIN accounts a USING (account) WHERE p.amount * 100 NOT IN (SELECT rate FROM months);

-- query: scalar_subquery_key_product
SELECT count(*) FROM postings p JOIN accounts a USING (account) WHERE p.account * 1000 > (SELECT min(low) FROM limits);

-- query: windows_cast
SELECT p.account, rank() OVER (ORDER BY p.code::INTEGER), sum(p.code::INTEGER) OVER (PARTITION BY tier)
FROM postings p JOIN accounts a USING (account);

-- query: sort_key_logarithm
SELECT ln(p.amount) AS v FROM postings p JOIN accounts a USING (account) ORDER BY v LIMIT 2;

-- query: qualify_date_sum
SELECT count(*) FROM (FROM postings p JOIN accounts a USING (account) QUALIFY rank() OVER (PARTITION BY p.account ORDER BY (p.due + 30 - DATE '2026-01-01')) = 1);

-- query: semi_join_date_trunc
SELECT sum(month(date_trunc('month', p.due))) FROM postings p WHERE account IN (SELECT account FROM accounts);

-- query: right_input_date_unit
SELECT sum(date_part(p.unit, DATE '2026-01-01')) FROM accounts a LEFT JOIN postings p USING (account);

-- query: padded_filter_product
SELECT count(*) FROM accounts a LEFT JOIN postings p USING (account) WHERE coalesce(p.amount * 100, 0) >= 0;

-- query: mark_filter_key_product
SELECT count(*) FROM (FROM postings WHERE account IN (1, 2, 3) OR account IN (SELECT account FROM accounts)) p WHERE p.account * 1000 > 1;

-- query: values_semi_join_cast
SELECT count(*) FROM (FROM postings SEMI JOIN (VALUES (1), (2)) v(account) USING (account)) p WHERE p.code::INTEGER > 1;

-- query: values_join_logarithm
SELECT sum(ln(p.amount)) FROM postings p JOIN (VALUES (1), (2)) v(account) USING (account) WHERE ln(p.amount) > 1;

-- query: not_exists_date_sum
SELECT count(*) FROM (FROM postings WHERE NOT EXISTS (FROM accounts)) p WHERE (p.due + 30 - DATE '2026-01-01') > 1;

-- query: scalar_filter_date_trunc
SELECT count(*) FROM (FROM postings WHERE account < (SELECT max(account) FROM accounts)) p WHERE month(date_trunc('month', p.due)) > 1;

-- query: average_filter_date_unit
SELECT count(*) FROM (FROM postings WHERE amount > (SELECT avg(amount) FROM postings)) p WHERE date_part(p.unit, DATE '2026-01-01') > 1;

-- query: scalar_filter_sum_product
SELECT sum(p.amount * 100) FROM (FROM postings WHERE account < (SELECT max(account) FROM accounts)) p;

-- query: limit_key_product
SELECT sum(p.account * 1000) FROM (FROM postings ORDER BY account, code LIMIT 4) p;

-- query: rank_filter_cast
SELECT sum(v) FROM (SELECT p.code::INTEGER AS v FROM (FROM postings QUALIFY rank() OVER (ORDER BY account) < 5) p);

-- query: case_distinct_logarithm
SELECT count(DISTINCT CASE WHEN status = 'valid' THEN ln(p.amount) END), count(*) FROM postings p;

-- query: case_distinct_key_product
SELECT count(DISTINCT CASE WHEN status = 'valid' THEN p.account * 1000 END), count(*) FROM postings p;

-- query: case_distinct_date_sum
SELECT count(DISTINCT CASE WHEN status = 'valid' THEN (p.due + 30 - DATE '2026-01-01') END), count(*) FROM postings p;

-- query: case_distinct_product
SELECT count(DISTINCT CASE WHEN status = 'valid' THEN p.amount * 100 END), count(*) FROM postings p;

-- query: case_common_filter_date_sum
SELECT sum(CASE WHEN due > '2026-01-01' AND status = 'valid' THEN (p.due + 30 - DATE '2026-01-01') END), count(CASE WHEN due > '2026-01-01' THEN 1 END)
FROM postings p LEFT JOIN accounts USING (account);

-- query: case_common_filter_key_product
SELECT sum(CASE WHEN due > '2026-01-01' AND status = 'valid' THEN p.account * 1000 END), count(CASE WHEN due > '2026-01-01' THEN 1 END)
FROM postings p LEFT JOIN accounts USING (account);

-- query: case_common_filter_product
SELECT sum(CASE WHEN due > '2026-01-01' AND status = 'valid' THEN p.amount * 100 END), count(CASE WHEN due > '2026-01-01' THEN 1 END)
FROM postings p LEFT JOIN accounts USING (account);

-- query: case_calls_date_trunc
SELECT status, max(CASE WHEN status = 'valid' THEN month(date_trunc('month', p.due)) END), avg(CASE WHEN status = 'valid' THEN month(date_trunc('month', p.due)) END), stddev(CASE WHEN status = 'valid' THEN month(date_trunc('month', p.due)) END), median(CASE WHEN status = 'valid' THEN month(date_trunc('month', p.due)) END) FROM postings p GROUP BY 1;

-- query: case_counts_date_unit
SELECT account, coalesce(sum(CASE WHEN status = 'valid' THEN date_part(p.unit, DATE '2026-01-01') END), 0), count(CASE WHEN status = 'valid' THEN date_part(p.unit, DATE '2026-01-01') END) > 0 FROM postings p GROUP BY 1;

-- query: case_on_other_input_product
SELECT sum(CASE WHEN tier > 0 THEN p.amount * 100 END), count(DISTINCT CASE WHEN tier > 0 THEN p.amount * 100 END), count(*)
FROM postings p LEFT JOIN accounts USING (account);

-- query: case_products_key_product
SELECT sum(CASE WHEN status = 'valid' THEN p.account * 1000 * coalesce(tier, 1) ELSE 0 END), sum(CASE WHEN status = 'valid' THEN p.account * 1000 / tier END)
FROM postings p LEFT JOIN accounts USING (account);

-- query: case_window_cast
SELECT account, sum(DISTINCT CASE WHEN status = 'valid' THEN p.code::INTEGER END) OVER () FROM postings p;

-- query: case_filter_logarithm
SELECT count(*) FROM postings p WHERE CASE WHEN status = 'valid' THEN ln(p.amount) > 1 END;

-- query: case_join_filter_date_sum
SELECT count(*) FROM postings p LEFT JOIN accounts USING (account) WHERE CASE WHEN tier IS NULL THEN false ELSE (p.due + 30 - DATE '2026-01-01') > tier END;

-- query: case_join_key_date_trunc
SELECT count(*) FROM postings p JOIN limits l ON CASE WHEN status = 'valid' THEN month(date_trunc('month', p.due)) END > low;

-- query: case_rollup_date_unit
SELECT sum(CASE WHEN status = 'valid' THEN date_part(p.unit, DATE '2026-01-01') END), status FROM postings p GROUP BY ROLLUP (status);

-- query: union_product
SELECT sum(p.amount * 100) FROM (FROM postings UNION ALL FROM postings) p JOIN accounts USING (account);

-- query: distinct_key_product
SELECT sum(p.account * 1000) FROM (SELECT DISTINCT * FROM postings) p JOIN accounts USING (account) WHERE p.account * 1000 > 1;

-- query: except_cast
SELECT sum(p.code::INTEGER) FROM (FROM postings EXCEPT FROM postings WHERE status = 'void') p WHERE p.code::INTEGER > 1;

-- query: filtered_private_key_logarithm
SELECT count(*) FROM (FROM postings WHERE status <> 'void') p JOIN accounts a ON ln(p.amount) = a.tier;

-- query: filtered_public_key_date_sum
SELECT count(*) FROM (FROM postings WHERE status <> 'void') p JOIN months a ON (p.due + 30 - DATE '2026-01-01') = a.rate;

-- query: ordered_calls_date_trunc
SELECT arg_max(p.account, month(date_trunc('month', p.due))), first(p.account ORDER BY month(date_trunc('month', p.due)), p.account), string_agg((month(date_trunc('month', p.due)))::INTEGER::VARCHAR, ',' ORDER BY p.code)
FROM postings p JOIN accounts a USING (account);

-- query: exists_date_unit
SELECT count(*) FROM postings p JOIN accounts a USING (account) WHERE EXISTS (FROM limits l WHERE l.account = p.account AND l.low > date_part(p.unit, DATE '2026-01-01'));

-- query: correlated_sum_product
SELECT sum((SELECT max(low) FROM limits l WHERE l.low > p.amount * 100)) FROM postings p JOIN accounts a USING (account);
