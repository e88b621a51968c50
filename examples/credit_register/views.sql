-- The register's reporting threshold and its definition of an overdue loan, for both reports.
CREATE OR REPLACE VIEW reportable_loans AS
SELECT bank_id, borrower_id, sector, drawn, CASE WHEN days_past_due > 90 THEN drawn ELSE 0 END AS overdue
FROM loans
WHERE drawn >= 25000;
