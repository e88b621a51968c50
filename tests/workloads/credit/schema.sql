-- Central credit register: one supervisor (office) and six reporting banks. Amounts are in euros.
-- Monthly data covers 2025 and 2026; the current reference date is 2026-12-31.
-- counterparty_id, guarantor_id and group_id all refer to counterparties.counterparty_id.

-- One row per bank, owned by that bank, at the reference date.
CREATE TABLE banks (
    bank_id SMALLINT NOT NULL,
    tier1_capital DECIMAL(18, 2) NOT NULL,
    risk_weighted_assets DECIMAL(18, 2) NOT NULL
);

-- Credit contracts. A counterparty may have several, at several banks.
CREATE TABLE facilities (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,                -- unique only within the bank
    counterparty_id BIGINT NOT NULL,
    product_code VARCHAR NOT NULL,
    currency VARCHAR NOT NULL,                  -- denomination; amounts are already converted
    originated_on DATE NOT NULL,
    matures_on DATE NOT NULL,
    committed_amount DECIMAL(15, 2) NOT NULL,   -- at origination
    interest_rate DECIMAL(5, 4) NOT NULL,       -- 0.0450 is 4.5% a year
    rate_type VARCHAR NOT NULL                  -- fixed or floating
);

-- One row per active facility and month-end.
CREATE TABLE exposures (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    counterparty_id BIGINT NOT NULL,
    month_end DATE NOT NULL,
    drawn_amount DECIMAL(15, 2) NOT NULL,
    undrawn_amount DECIMAL(15, 2) NOT NULL,
    days_past_due INTEGER NOT NULL,
    stage SMALLINT NOT NULL,                    -- IFRS 9 stage; 3 is non-performing
    provision DECIMAL(15, 2) NOT NULL,
    is_forborne BOOLEAN NOT NULL
);

-- Monthly instalments of the non-revolving facilities.
CREATE TABLE instalments (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    counterparty_id BIGINT NOT NULL,
    due_on DATE NOT NULL,
    amount_due DECIMAL(15, 2) NOT NULL,
    amount_paid DECIMAL(15, 2) NOT NULL,
    paid_on DATE                                -- NULL if nothing was paid
);

-- Each bank's quarterly internal rating of each of its borrowers.
CREATE TABLE internal_ratings (
    bank_id SMALLINT NOT NULL,
    counterparty_id BIGINT NOT NULL,
    quarter_end DATE NOT NULL,
    grade SMALLINT NOT NULL,                    -- rating_scale.grade; 10 is default
    pd DECIMAL(5, 4) NOT NULL                   -- one-year probability of default
);

-- Collateral items. Each secures one facility; a facility may have several.
CREATE TABLE collateral (
    bank_id SMALLINT NOT NULL,
    collateral_id BIGINT NOT NULL,              -- unique only within the bank
    facility_id BIGINT NOT NULL,
    collateral_type VARCHAR NOT NULL,
    market_value DECIMAL(15, 2) NOT NULL,
    valued_on DATE NOT NULL
);

-- Third-party guarantees. The guarantor need not be a customer of the reporting bank.
CREATE TABLE guarantees (
    bank_id SMALLINT NOT NULL,
    guarantee_id BIGINT NOT NULL,               -- unique only within the bank
    facility_id BIGINT NOT NULL,
    counterparty_id BIGINT NOT NULL,            -- the borrower
    guarantor_id BIGINT NOT NULL,
    guaranteed_amount DECIMAL(15, 2) NOT NULL,
    expires_on DATE NOT NULL
);

-- The office's private register. About 0.5% of borrowers are missing.
CREATE TABLE counterparties (
    counterparty_id BIGINT NOT NULL,
    name VARCHAR NOT NULL,                      -- not unique
    segment VARCHAR NOT NULL,                   -- household, micro, sme or corporate
    sector_code VARCHAR,                        -- NULL for households
    region VARCHAR NOT NULL,
    group_id BIGINT,                            -- ultimate parent (itself for a parent), or NULL
    office_grade SMALLINT,                      -- the office's own rating; NULL if unrated
    annual_income DECIMAL(15, 2),               -- turnover for firms; NULL if not declared
    insolvency_filed_on DATE                    -- NULL if there is no filing
);

-- Public classification of economic activities.
CREATE TABLE sectors (
    sector_code VARCHAR NOT NULL,
    sector_name VARCHAR NOT NULL,
    is_carbon_intensive BOOLEAN NOT NULL
);

-- Public classification of credit products.
CREATE TABLE products (
    product_code VARCHAR NOT NULL,
    product_name VARCHAR NOT NULL,
    is_revolving BOOLEAN NOT NULL,
    conversion_factor DECIMAL(3, 2) NOT NULL    -- applies to the undrawn amount
);

-- Public master scale of rating grades.
CREATE TABLE rating_scale (
    grade SMALLINT NOT NULL,
    label VARCHAR NOT NULL,
    benchmark_pd DECIMAL(5, 4) NOT NULL,
    risk_weight DECIMAL(3, 2) NOT NULL
);

-- Public supervisory haircuts.
CREATE TABLE collateral_types (
    collateral_type VARCHAR NOT NULL,
    haircut DECIMAL(3, 2) NOT NULL,
    revaluation_days INTEGER NOT NULL           -- maximum permitted age of a valuation
);
