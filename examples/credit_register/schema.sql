CREATE TABLE loans (
    bank_id INTEGER NOT NULL,
    loan_id INTEGER NOT NULL,
    borrower_id INTEGER NOT NULL,
    sector VARCHAR NOT NULL,
    drawn DECIMAL(12, 2) NOT NULL,
    days_past_due INTEGER NOT NULL
);
