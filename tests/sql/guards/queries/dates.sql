-- query: public_month_key
SELECT sum(rate) FROM postings JOIN accounts USING (account) JOIN months ON date_trunc('month', due) = month;

-- query: shifted_key_of_a_left_join
SELECT due, rate FROM postings JOIN accounts USING (account) LEFT JOIN months ON due + INTERVAL 1 DAY = month;

-- query: infinite_and_missing_keys
SELECT day, rate FROM limits JOIN (SELECT DISTINCT account + 2 AS account FROM postings UNION SELECT 2) USING (account)
LEFT JOIN months ON last_day(day) + 1 = month;

-- query: comparisons_with_timestamps
SELECT day, day < TIMESTAMP '2026-02-10 00:00:01', day >= TIMESTAMP '2026-02-10 00:00:01', TIMESTAMP '2026-02-10' <= day,
       day = TIMESTAMP '2026-02-10', day <> TIMESTAMP '2026-02-10 12:00', day - 20455 > TIMESTAMP '1969-12-30 23:00' FROM limits;

-- query: overflow_in_a_matched_row
-- expect error
SELECT count(*) FROM postings JOIN accounts ON tier = postings.account % 2 WHERE due + 30 > DATE '2026-01-01';
