-- A bank's synthetic loans. The table `bank` holds its ID.
CREATE TABLE loans AS
SELECT bank_id, loan_id, seed % 1200 AS borrower_id,
    (ARRAY['Agriculture', 'Construction', 'Manufacturing', 'Retail'])[1 + seed % 4] AS sector,
    (5000 + seed % 997 * 310.25)::numeric(12, 2) AS drawn,
    CASE WHEN seed % 23 = 0 THEN 120 WHEN seed % 7 = 0 AND seed % 4 = 1 THEN 86 + seed % 5 ELSE 0 END AS days_past_due
FROM (
    SELECT bank_id, loan_id, (loan_id * loan_id * 31 + loan_id * bank_id * 7919) % 100003 AS seed
    FROM bank, generate_series(1, 2000) AS ids(loan_id)
) AS seeds;
