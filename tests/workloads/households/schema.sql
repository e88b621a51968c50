-- Supervision of household credit: one office and six banks. All amounts are in euros.
-- Every person_id and co_borrower_id is an 11-digit national number and refers to persons.person_id.

CREATE TABLE loans (
    bank_id SMALLINT NOT NULL,
    loan_id BIGINT NOT NULL,                    -- unique only within the bank
    person_id BIGINT NOT NULL,
    product VARCHAR NOT NULL,
    channel VARCHAR NOT NULL,
    origination_date DATE NOT NULL,
    term_months SMALLINT NOT NULL,
    original_amount DECIMAL(12, 2) NOT NULL,
    annual_rate DECIMAL(5, 4) NOT NULL
);

-- One row per loan whose product is mortgage.
CREATE TABLE mortgages (
    bank_id SMALLINT NOT NULL,
    loan_id BIGINT NOT NULL,
    title_number VARCHAR NOT NULL,              -- refers to properties.title_number
    co_borrower_id BIGINT,                      -- NULL for a sole borrower
    occupancy VARCHAR NOT NULL,
    appraised_value DECIMAL(12, 2) NOT NULL,    -- at origination
    rate_reset_date DATE                        -- NULL for a variable rate
);

-- One row per active loan and month-end of 2025 and 2026.
CREATE TABLE loan_snapshots (
    bank_id SMALLINT NOT NULL,
    loan_id BIGINT NOT NULL,
    person_id BIGINT NOT NULL,
    period_end DATE NOT NULL,
    balance DECIMAL(12, 2) NOT NULL,
    arrears_amount DECIMAL(12, 2) NOT NULL,
    days_past_due SMALLINT NOT NULL,
    stage SMALLINT NOT NULL,                    -- IFRS 9 stage; 3 is non-performing
    provision DECIMAL(12, 2) NOT NULL
);

-- Monthly installments due in 2025 and 2026.
CREATE TABLE installments (
    bank_id SMALLINT NOT NULL,
    loan_id BIGINT NOT NULL,
    person_id BIGINT NOT NULL,
    due_date DATE NOT NULL,
    amount_due DECIMAL(12, 2) NOT NULL,
    amount_paid DECIMAL(12, 2) NOT NULL,
    paid_date DATE,                             -- NULL if nothing was paid
    payment_method VARCHAR NOT NULL
);

-- Concessions granted in 2025 and 2026.
CREATE TABLE forbearance_measures (
    bank_id SMALLINT NOT NULL,
    loan_id BIGINT NOT NULL,
    person_id BIGINT NOT NULL,
    grant_date DATE NOT NULL,
    measure VARCHAR NOT NULL,
    duration_months SMALLINT NOT NULL,
    forborne_amount DECIMAL(12, 2) NOT NULL
);

-- Credit applications received in 2026.
CREATE TABLE applications (
    bank_id SMALLINT NOT NULL,
    application_id BIGINT NOT NULL,             -- unique only within the bank
    person_id BIGINT NOT NULL,
    application_date DATE NOT NULL,
    product VARCHAR NOT NULL,
    requested_amount DECIMAL(12, 2) NOT NULL,
    declared_income DECIMAL(12, 2) NOT NULL,    -- annual
    decision VARCHAR NOT NULL
);

-- Cards and overdrafts: one row per customer and month-end of 2026.
CREATE TABLE revolving_credit (
    bank_id SMALLINT NOT NULL,
    person_id BIGINT NOT NULL,
    period_end DATE NOT NULL,
    credit_limit DECIMAL(12, 2) NOT NULL,
    used_amount DECIMAL(12, 2) NOT NULL,
    interest_and_fees DECIMAL(12, 2) NOT NULL
);

-- Each bank's score of each customer at the quarter-ends of 2026.
CREATE TABLE credit_scores (
    bank_id SMALLINT NOT NULL,
    person_id BIGINT NOT NULL,
    score_date DATE NOT NULL,
    score SMALLINT NOT NULL                     -- 300 (worst) to 900
);

-- The office's private registers. About 1% of borrowers are missing from persons.
CREATE TABLE persons (
    person_id BIGINT NOT NULL,
    full_name VARCHAR NOT NULL,
    household_id BIGINT NOT NULL,
    birth_year SMALLINT NOT NULL,
    district_code SMALLINT NOT NULL,
    employment VARCHAR NOT NULL,
    employer_id INTEGER                         -- NULL unless employment is permanent or temporary
);

CREATE TABLE employers (
    employer_id INTEGER NOT NULL,
    employer_name VARCHAR NOT NULL,
    industry VARCHAR NOT NULL
);

-- Not every person files a return every year.
CREATE TABLE tax_returns (
    person_id BIGINT NOT NULL,
    tax_year SMALLINT NOT NULL,
    gross_income DECIMAL(12, 2) NOT NULL
);

CREATE TABLE properties (
    title_number VARCHAR NOT NULL,              -- 12 characters
    district_code SMALLINT NOT NULL,
    dwelling_type VARCHAR NOT NULL,
    current_value DECIMAL(12, 2) NOT NULL
);

CREATE TABLE insolvencies (
    person_id BIGINT NOT NULL,
    filing_date DATE NOT NULL,
    procedure_type VARCHAR NOT NULL
);

-- Public reference tables.
CREATE TABLE districts (
    district_code SMALLINT NOT NULL,
    district_name VARCHAR NOT NULL,
    province VARCHAR NOT NULL,
    unemployment_rate DECIMAL(4, 3) NOT NULL
);

CREATE TABLE products (
    product VARCHAR NOT NULL,
    segment VARCHAR NOT NULL,                   -- housing or consumer
    minimum_coverage DECIMAL(3, 2) NOT NULL     -- expected provision ratio in stage 3
);

CREATE TABLE house_price_scenarios (
    scenario VARCHAR NOT NULL,
    province VARCHAR NOT NULL,
    price_change DECIMAL(3, 2) NOT NULL
);
