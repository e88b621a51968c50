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
