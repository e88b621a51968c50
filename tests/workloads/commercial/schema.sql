-- Commercial credit supervision: one office and six banks. Amounts are in euros.
-- The reporting date is 2026-12-31. company_id, guarantor_id, beneficiary_id and parent_id are
-- 11-character registration numbers. Facility, collateral, instrument and trade IDs are per bank.

CREATE TABLE banks (
    bank_id SMALLINT NOT NULL,
    tier1_capital DECIMAL(18, 2) NOT NULL
);

-- Credit agreements.
CREATE TABLE facilities (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    company_id VARCHAR NOT NULL,
    product VARCHAR NOT NULL,
    currency VARCHAR NOT NULL,
    signed_on DATE NOT NULL,
    matures_on DATE NOT NULL,
    limit_amount DECIMAL(15, 2) NOT NULL,
    is_floating BOOLEAN NOT NULL,
    margin_bps SMALLINT NOT NULL
);

-- One row per signed facility and month-end from 2025-12-31 to 2026-12-31.
CREATE TABLE exposures (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    company_id VARCHAR NOT NULL,
    month_end DATE NOT NULL,
    drawn DECIMAL(15, 2) NOT NULL,
    undrawn DECIMAL(15, 2) NOT NULL,
    allowance DECIMAL(15, 2) NOT NULL,
    stage SMALLINT NOT NULL,                    -- IFRS 9 stage; 3 is defaulted
    days_past_due SMALLINT NOT NULL
);

-- Assets pledged for a facility, at their latest appraisal.
CREATE TABLE collateral (
    bank_id SMALLINT NOT NULL,
    collateral_id BIGINT NOT NULL,
    facility_id BIGINT NOT NULL,
    collateral_type VARCHAR NOT NULL,
    appraised_value DECIMAL(15, 2) NOT NULL,
    appraised_on DATE NOT NULL
);

-- Guarantees received by the bank; at most one per facility.
CREATE TABLE guarantees (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    company_id VARCHAR NOT NULL,                -- the borrower
    guarantor_type VARCHAR NOT NULL,
    guarantor_id VARCHAR,                       -- NULL unless guarantor_type is corporate
    guaranteed_amount DECIMAL(15, 2) NOT NULL
);

-- Quarterly tests in 2026. The leverage threshold is a maximum; the others are minimums.
CREATE TABLE covenant_tests (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    company_id VARCHAR NOT NULL,
    covenant_type VARCHAR NOT NULL,
    tested_on DATE NOT NULL,
    threshold DECIMAL(5, 2) NOT NULL,
    measured_value DECIMAL(5, 2) NOT NULL,
    outcome VARCHAR NOT NULL                    -- passed, waived or breached
);

-- Each bank's grade for each customer at the quarter-ends from 2025-12-31 to 2026-12-31.
CREATE TABLE ratings (
    bank_id SMALLINT NOT NULL,
    company_id VARCHAR NOT NULL,
    rated_on DATE NOT NULL,
    grade SMALLINT NOT NULL,                    -- 1 (best) to 12 (worst)
    pd DECIMAL(6, 5) NOT NULL                   -- one-year probability of default
);

-- Letters of credit and guarantees issued by the bank in 2026.
CREATE TABLE trade_instruments (
    bank_id SMALLINT NOT NULL,
    instrument_id BIGINT NOT NULL,
    company_id VARCHAR NOT NULL,                -- the applicant
    beneficiary_id VARCHAR,                     -- NULL without a registration number
    instrument_type VARCHAR NOT NULL,
    partner_country VARCHAR NOT NULL,
    issued_on DATE NOT NULL,
    tenor_days INTEGER NOT NULL,
    face_amount DECIMAL(15, 2) NOT NULL,
    is_called BOOLEAN NOT NULL                  -- the bank paid because the applicant did not
);

-- Facilities that defaulted in 2025 or 2026.
CREATE TABLE default_events (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    company_id VARCHAR NOT NULL,
    defaulted_on DATE NOT NULL,
    reason VARCHAR NOT NULL,
    exposure_at_default DECIMAL(15, 2) NOT NULL
);

-- Cash collected on defaulted facilities.
CREATE TABLE recoveries (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    received_on DATE NOT NULL,
    recovery_source VARCHAR NOT NULL,
    amount DECIMAL(15, 2) NOT NULL,
    workout_cost DECIMAL(15, 2) NOT NULL
);

-- Customers' hedging derivatives: one row per trade and month-end of the second half of 2026.
CREATE TABLE hedge_valuations (
    bank_id SMALLINT NOT NULL,
    trade_id BIGINT NOT NULL,
    company_id VARCHAR NOT NULL,
    month_end DATE NOT NULL,
    hedge_type VARCHAR NOT NULL,
    notional DECIMAL(15, 2) NOT NULL,
    market_value DECIMAL(15, 2) NOT NULL        -- positive if the company owes the bank
);

-- The office's private registers. About 1% of borrowers are missing from companies.
CREATE TABLE companies (
    company_id VARCHAR NOT NULL,
    company_name VARCHAR NOT NULL,
    sector_code VARCHAR NOT NULL,
    country_code VARCHAR NOT NULL,
    size_class VARCHAR NOT NULL,
    founded_year SMALLINT NOT NULL,
    group_id INTEGER                            -- NULL if independent
);

CREATE TABLE company_groups (
    group_id INTEGER NOT NULL,
    group_name VARCHAR NOT NULL,
    parent_id VARCHAR NOT NULL,
    ownership_type VARCHAR NOT NULL
);

CREATE TABLE financial_statements (
    company_id VARCHAR NOT NULL,
    fiscal_year SMALLINT NOT NULL,
    revenue DECIMAL(15, 2) NOT NULL,
    ebitda DECIMAL(15, 2) NOT NULL,
    reported_bank_debt DECIMAL(15, 2) NOT NULL
);

CREATE TABLE insolvencies (
    company_id VARCHAR NOT NULL,
    filed_on DATE NOT NULL,
    proceeding VARCHAR NOT NULL
);

-- Public reference tables.
CREATE TABLE sectors (
    sector_code VARCHAR NOT NULL,
    sector_name VARCHAR NOT NULL,
    industry VARCHAR NOT NULL,
    stress_multiplier DECIMAL(3, 1) NOT NULL    -- applied to pd in the adverse scenario
);

CREATE TABLE countries (
    country_code VARCHAR NOT NULL,
    country_name VARCHAR NOT NULL,
    risk_category SMALLINT NOT NULL             -- 0 (lowest) to 7
);

CREATE TABLE rating_scale (
    grade SMALLINT NOT NULL,
    rating_band VARCHAR NOT NULL,
    risk_weight DECIMAL(3, 2) NOT NULL
);

CREATE TABLE collateral_types (
    collateral_type VARCHAR NOT NULL,
    haircut DECIMAL(3, 2) NOT NULL,
    reappraisal_days INTEGER NOT NULL
);
