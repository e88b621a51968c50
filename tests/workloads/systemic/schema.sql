-- Macroprudential supervision: one office and six banks. All amounts are in euros.
-- Every counterparty_id, and register.group_id, refers to register.counterparty_id.

-- One row per bank, at the end of 2026.
CREATE TABLE banks (
    bank_id SMALLINT NOT NULL,
    tier1_capital DECIMAL(18, 2) NOT NULL,
    risk_weighted_assets DECIMAL(18, 2) NOT NULL
);

-- Loan contracts.
CREATE TABLE loans (
    bank_id SMALLINT NOT NULL,
    loan_id BIGINT NOT NULL,                    -- unique only within the bank
    counterparty_id VARCHAR NOT NULL,
    purpose VARCHAR NOT NULL,
    originated_on DATE NOT NULL,
    matures_on DATE NOT NULL,
    committed_amount DECIMAL(15, 2) NOT NULL,
    rate_type VARCHAR NOT NULL,                 -- fixed or floating
    interest_rate DECIMAL(5, 4) NOT NULL
);

-- One row per active loan and month-end of 2025 and 2026.
CREATE TABLE loan_balances (
    bank_id SMALLINT NOT NULL,
    loan_id BIGINT NOT NULL,
    counterparty_id VARCHAR NOT NULL,
    month_end DATE NOT NULL,
    outstanding DECIMAL(15, 2) NOT NULL,
    provision DECIMAL(15, 2) NOT NULL,
    stage SMALLINT NOT NULL,                    -- IFRS 9 stage; 3 is non-performing
    days_past_due SMALLINT NOT NULL
);

-- Monthly installments due in 2026.
CREATE TABLE repayments (
    bank_id SMALLINT NOT NULL,
    loan_id BIGINT NOT NULL,
    counterparty_id VARCHAR NOT NULL,
    due_on DATE NOT NULL,
    amount_due DECIMAL(15, 2) NOT NULL,
    amount_paid DECIMAL(15, 2) NOT NULL,
    days_late SMALLINT                          -- NULL if unpaid
);

-- Properties that secure loans. A loan has at most two.
CREATE TABLE collateral (
    bank_id SMALLINT NOT NULL,
    property_id BIGINT NOT NULL,                -- unique only within the bank
    loan_id BIGINT NOT NULL,
    property_type VARCHAR NOT NULL,
    region_code VARCHAR NOT NULL,
    energy_label VARCHAR,                       -- NULL without a certificate
    market_value DECIMAL(15, 2) NOT NULL,
    valued_on DATE NOT NULL
);

-- One row per derivative trade and Friday from 2026-07-03 to 2026-12-25.
CREATE TABLE derivative_positions (
    bank_id SMALLINT NOT NULL,
    trade_id BIGINT NOT NULL,                   -- unique only within the bank
    counterparty_id VARCHAR NOT NULL,
    valuation_date DATE NOT NULL,
    asset_class VARCHAR NOT NULL,
    is_cleared BOOLEAN NOT NULL,
    notional DECIMAL(15, 2) NOT NULL,
    fair_value DECIMAL(15, 2) NOT NULL          -- positive if the counterparty owes the bank
);

-- Repurchase agreements traded in 2026.
CREATE TABLE repos (
    bank_id SMALLINT NOT NULL,
    repo_id BIGINT NOT NULL,                    -- unique only within the bank
    counterparty_id VARCHAR NOT NULL,
    traded_on DATE NOT NULL,
    term_days SMALLINT NOT NULL,
    side VARCHAR NOT NULL,                      -- the bank's cash leg: lend or borrow
    security_type VARCHAR NOT NULL,
    cash_amount DECIMAL(15, 2) NOT NULL,
    haircut DECIMAL(4, 3) NOT NULL,
    repo_rate DECIMAL(5, 4) NOT NULL
);

-- Each bank's half-yearly assessment of each of its counterparties.
CREATE TABLE internal_ratings (
    bank_id SMALLINT NOT NULL,
    counterparty_id VARCHAR NOT NULL,
    rated_on DATE NOT NULL,
    grade SMALLINT NOT NULL,                    -- 1 (best) to 10 (worst)
    default_probability DECIMAL(5, 4) NOT NULL
);

-- The office's private register. About 1% of counterparties are missing.
CREATE TABLE register (
    counterparty_id VARCHAR NOT NULL,           -- 20 characters
    name VARCHAR NOT NULL,
    sector_code VARCHAR NOT NULL,
    country_code VARCHAR NOT NULL,
    rating VARCHAR,                             -- NULL if unrated
    group_id VARCHAR,                           -- ultimate parent (may be itself); NULL if independent
    turnover DECIMAL(15, 2),                    -- financials are NULL without filed accounts
    ebitda DECIMAL(15, 2),
    total_assets DECIMAL(15, 2)
);

-- Public reference tables.
CREATE TABLE sectors (
    sector_code VARCHAR NOT NULL,
    sector_name VARCHAR NOT NULL,
    industry VARCHAR NOT NULL,
    emission_intensity INTEGER NOT NULL         -- tonnes of CO2 per million euros of turnover
);

CREATE TABLE countries (
    country_code VARCHAR NOT NULL,
    country_name VARCHAR NOT NULL,
    is_euro_area BOOLEAN NOT NULL,
    buffer_rate DECIMAL(5, 4) NOT NULL          -- countercyclical capital buffer
);

CREATE TABLE regions (
    region_code VARCHAR NOT NULL,
    region_name VARCHAR NOT NULL,
    flood_risk VARCHAR NOT NULL                 -- low, medium or high
);

CREATE TABLE stress_scenarios (
    scenario VARCHAR NOT NULL,
    sector_code VARCHAR NOT NULL,
    loss_rate DECIMAL(5, 4) NOT NULL
);
