-- A national credit register, as used for monetary analysis: one office and 30 banks.
-- Amounts are in euros, and interest rates in percent per year. Borrower and group IDs are national; other IDs are per bank.

-- One row per open contract and month end from 2025-12-31 to 2026-12-31.
CREATE TABLE credit_positions (
    bank_id SMALLINT NOT NULL,
    month_end DATE NOT NULL,
    contract_id BIGINT NOT NULL,
    borrower_id BIGINT NOT NULL,
    product VARCHAR NOT NULL,
    start_date DATE NOT NULL,
    maturity_date DATE,  -- NULL for overdrafts and credit lines
    rate_type VARCHAR NOT NULL,
    next_reset_date DATE,  -- NULL if the rate is fixed until maturity
    interest_rate DECIMAL(5, 3) NOT NULL,
    outstanding DECIMAL(14, 2) NOT NULL,
    undrawn DECIMAL(14, 2) NOT NULL,
    provision DECIMAL(14, 2) NOT NULL,
    ifrs_stage TINYINT NOT NULL,  -- 3 is non-performing
    days_past_due SMALLINT NOT NULL
);

-- One row per pair of bank and borrower, with the bank's latest assessment.
CREATE TABLE borrower_ratings (
    bank_id SMALLINT NOT NULL,
    borrower_id BIGINT NOT NULL,
    relationship_start DATE NOT NULL,
    default_probability DECIMAL(5, 4) NOT NULL,  -- within one year, as a fraction
    annual_income DECIMAL(12, 2)  -- NULL for companies and if not documented
);

-- Loan requests decided in 2026.
CREATE TABLE loan_requests (
    bank_id SMALLINT NOT NULL,
    request_id BIGINT NOT NULL,
    borrower_id BIGINT NOT NULL,
    decision_date DATE NOT NULL,
    requested_amount DECIMAL(14, 2) NOT NULL,
    is_granted BOOLEAN NOT NULL
);

-- The property that secures a residential or commercial mortgage.
CREATE TABLE properties (
    bank_id SMALLINT NOT NULL,
    contract_id BIGINT NOT NULL,
    market_value DECIMAL(14, 2) NOT NULL,
    energy_label VARCHAR,  -- NULL without a certificate
    is_in_flood_zone BOOLEAN NOT NULL
);

-- One row per bank and month end.
CREATE TABLE balance_sheets (
    bank_id SMALLINT NOT NULL,
    month_end DATE NOT NULL,
    tier1_capital DECIMAL(17, 2) NOT NULL,
    risk_weighted_assets DECIMAL(17, 2) NOT NULL,
    deposit_rate DECIMAL(5, 3) NOT NULL
);

-- The office's register of persons and companies.
CREATE TABLE borrowers (
    borrower_id BIGINT NOT NULL,
    borrower_type VARCHAR NOT NULL,
    region_code VARCHAR NOT NULL,
    sector_code VARCHAR,  -- companies only
    size_class VARCHAR,  -- companies only
    group_id INTEGER  -- members of a company group only
);

-- The 2025 figures of the companies that report their emissions to the office.
CREATE TABLE company_emissions (
    borrower_id BIGINT NOT NULL,
    co2_tonnes INTEGER NOT NULL,
    total_assets DECIMAL(15, 2) NOT NULL,
    has_transition_plan BOOLEAN NOT NULL
);

-- Public tables.
CREATE TABLE banks (bank_id SMALLINT NOT NULL, bank_name VARCHAR NOT NULL, business_model VARCHAR NOT NULL);
CREATE TABLE policy_rates (month_end DATE NOT NULL, policy_rate DECIMAL(5, 3) NOT NULL);
CREATE TABLE regions (region_code VARCHAR NOT NULL, region_name VARCHAR NOT NULL);
CREATE TABLE sectors (sector_code VARCHAR NOT NULL, sector_name VARCHAR NOT NULL, is_carbon_intensive BOOLEAN NOT NULL);
CREATE TABLE scenarios (
    scenario VARCHAR NOT NULL,
    rate_shock DECIMAL(5, 3) NOT NULL,  -- percentage points
    property_price_decline DECIMAL(3, 2) NOT NULL  -- a fraction
);
CREATE TABLE sector_shocks (scenario VARCHAR NOT NULL, sector_code VARCHAR NOT NULL, pd_multiplier DECIMAL(4, 2) NOT NULL);
