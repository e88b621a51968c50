-- query: partial_sum
SELECT tier, sum(huge), sum(wide) FROM postings JOIN accounts USING (account) GROUP BY tier;

-- query: partial_sum_in_matching_row
-- expect error
SELECT tier, sum(huge) FROM postings LEFT JOIN accounts USING (account) GROUP BY tier;

-- query: date_plus_days
SELECT tier, max(due + 30) FROM postings JOIN accounts USING (account) GROUP BY tier;

-- query: date_plus_interval
SELECT tier, min(due + INTERVAL 1 MONTH), max(date_trunc('year', due)), min(last_day(due)),
       count(*) FILTER (WHERE due > TIMESTAMP '2026-01-01 12:00')
FROM postings JOIN accounts USING (account) GROUP BY tier;

-- query: date_in_matching_row
-- expect error
SELECT tier, max(due + 30) FROM postings LEFT JOIN accounts USING (account) GROUP BY tier;

-- query: date_in_microseconds
SELECT tier, max(epoch_us(due)), min(date_diff('millisecond', DATE '2026-01-01', due)),
       max(date_sub('month', DATE '2026-01-01', due))
FROM postings JOIN accounts USING (account) GROUP BY tier;

-- query: partial_sum_of_a_factor
SELECT tier, sum(huge * tier), sum(wide * tier + account) FROM postings JOIN accounts USING (account) GROUP BY tier;

-- query: product_of_one_owners_factors
SELECT sum(huge * tier * postings.account) FROM postings JOIN accounts USING (account);

-- query: partial_sum_times_zero
SELECT sum(huge * (tier - 1)) FROM postings JOIN accounts ON postings.account = accounts.account + 8;

-- query: remainder_of_the_least_integer
SELECT tier, max((-2147483639 - postings.account) % (8 - postings.account)) FROM postings JOIN accounts USING (account) GROUP BY tier;

-- query: slice_beyond_32_bits
SELECT tier, max(left(due::VARCHAR, postings.account * 1000000000::BIGINT)) FROM postings JOIN accounts USING (account) GROUP BY tier;

-- query: week_of_the_earliest_year
SELECT tier, max(week(DATE '-5877641-07-04' + (9 - postings.account) % 9 * 400)) FROM postings JOIN accounts USING (account) GROUP BY tier;

-- query: difference_of_infinite_timestamps
SELECT tier, max(epoch(ts - TIMESTAMP '2026-01-01')) FROM events JOIN accounts ON id = 3 * accounts.account - 1 GROUP BY tier;

-- query: guard_inside_a_guarded_expression
SELECT sum(narrow * id) FROM (SELECT (id::HUGEINT * id * account)::BIGINT AS narrow, id FROM (SELECT *, count(*) OVER (PARTITION BY account) AS n FROM events) WHERE n > 0);

-- query: filter_above_a_join
SELECT count(*) FROM postings JOIN accounts USING (account) WHERE huge * 2 > 0;

-- query: cast_above_a_join
SELECT count(*) FROM postings JOIN accounts USING (account) WHERE (postings.account * 20)::TINYINT > 0;

-- query: filter_beside_a_semi_join
SELECT count(*) FROM postings WHERE account IN (SELECT account FROM accounts) AND huge * 2 > 0;

-- query: filter_above_a_semi_join
SELECT count(*) FROM (FROM postings WHERE account IN (SELECT account FROM accounts)) WHERE huge * 2 > 0;

-- query: filter_above_a_filter
SELECT count(*) FROM (FROM postings WHERE account < 9) WHERE huge * 2 > 0;

-- query: date_filter_above_a_join
SELECT count(*) FROM postings JOIN accounts USING (account) WHERE due + 30 > DATE '2026-01-01';

-- query: infinite_timestamp_in_a_filter
SELECT count(*) FROM events JOIN accounts ON id = 3 * accounts.account - 1 WHERE ts - TIMESTAMP '2026-01-01' > INTERVAL 1 DAY;

-- query: key_of_a_later_join
SELECT count(*) FROM postings p JOIN accounts a USING (account) JOIN events e ON e.id = p.huge * 2;

-- query: filter_above_a_public_join
SELECT count(*) FROM postings p JOIN (VALUES (1), (2)) v(account) USING (account) WHERE huge * 2 > 0;

-- query: filter_above_having
SELECT count(*) FROM (SELECT huge FROM postings GROUP BY 1 HAVING count(*) = 1) WHERE huge * 2 > 0;

-- query: factor_of_a_self_join
SELECT sum(p.huge * q.account) FROM postings p JOIN postings q ON p.account = q.account + 1;

-- query: partial_average
SELECT avg(huge) FROM postings JOIN accounts USING (account);

-- query: comparison_of_both_inputs
SELECT count(*) FROM postings JOIN accounts USING (account) WHERE huge * 2 > tier;

-- query: equality_of_both_inputs
SELECT count(*) FROM postings JOIN accounts USING (account) WHERE huge * 2 = tier;

-- query: logarithm_above_a_join
SELECT count(*) FROM postings JOIN accounts USING (account) WHERE ln(9 - postings.account) > 0;

-- query: key_of_a_later_public_join
SELECT count(*) FROM accounts a JOIN postings p USING (account) JOIN (VALUES (-14), (10)) v(x) ON x = p.huge * 2;

-- query: key_of_a_later_outer_join
SELECT count(*) FROM accounts a JOIN postings p USING (account) LEFT JOIN (VALUES (-14), (10)) v(x) ON x = p.huge * 2;

-- query: correlated_sum
SELECT count(*) FROM accounts a WHERE (SELECT sum(huge) FROM postings p WHERE p.account = a.account) > 0;

-- query: correlated_average
SELECT count(*) FROM accounts a WHERE (SELECT avg(wide) FROM postings p WHERE p.account = a.account) > 0;

-- query: partial_sum_in_a_sweep
SELECT sum(huge) FROM postings p JOIN accounts a ON p.account <= a.account;

-- query: partial_sum_below_a_union
SELECT sum(x) FROM (SELECT account, huge x FROM postings UNION ALL SELECT account, id FROM events UNION ALL SELECT account, tier FROM accounts) JOIN accounts USING (account);

-- query: filter_above_a_join_at_one_owner
SELECT count(*) FROM accounts a JOIN accounts b ON a.account = b.tier WHERE (a.account * 50)::TINYINT > 0;
