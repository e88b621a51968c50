-- One business day at a bank: arrears age, borrowers repay, and some overdue retail loans are written off.
UPDATE loans SET days_past_due = days_past_due + 1 WHERE days_past_due > 0;
UPDATE loans SET drawn = drawn - 1000 WHERE days_past_due = 0 AND loan_id % 5 = 0;
DELETE FROM loans WHERE sector = 'Retail' AND days_past_due > 121 + loan_id % 6;
