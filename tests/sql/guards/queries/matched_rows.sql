-- query: left_operand_of_a_pair_inequality
-- expect error
SELECT count(*) FROM postings JOIN limits USING (account) WHERE amount * 1000000000 < low;

-- query: right_operand_without_other_pairs
-- expect error
SELECT status, count(*) FROM postings JOIN limits USING (account) WHERE amount > high * 2 GROUP BY 1;

-- query: operands_of_both_inputs
SELECT p.account, code, low FROM postings p JOIN limits USING (account) WHERE code::INTEGER * 2 >= low * 2 ORDER BY ALL;
