-- For each bank: what its borrowers owe to all banks, if they have three lenders or more.
WITH own AS (
    SELECT bank_id, borrower_id, sum(drawn) AS own_drawn FROM reportable_loans GROUP BY ALL
), totals AS (
    SELECT borrower_id, sum(own_drawn) AS system_drawn, count(*) FILTER (own_drawn <> 0) AS lender_count
    FROM own
    GROUP BY borrower_id
    HAVING lender_count >= 3
)
SELECT bank_id AS feedback_recipient, borrower_id, own_drawn, system_drawn, lender_count
FROM own JOIN totals USING (borrower_id);
