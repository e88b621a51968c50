-- Liquidity and large-exposure supervision: one office and six banks.
-- Amounts are euro equivalents, except money_market_deals.principal.
-- Customer, counterparty, guarantor and issuer identifiers refer to counterparties.counterparty_id.

-- One row per bank, at the end of 2026.
CREATE TABLE bank_returns (
    bank_id SMALLINT NOT NULL,
    tier1_capital DECIMAL(18, 2) NOT NULL,
    central_bank_reserves DECIMAL(18, 2) NOT NULL
);

-- Deposit contracts.
CREATE TABLE accounts (
    bank_id SMALLINT NOT NULL,
    account_id BIGINT NOT NULL,                 -- unique only within the bank
    customer_id VARCHAR NOT NULL,
    product VARCHAR NOT NULL,
    currency VARCHAR NOT NULL,
    channel VARCHAR NOT NULL,
    opened_on DATE NOT NULL,
    matures_on DATE,                            -- NULL unless product is term
    is_operational BOOLEAN NOT NULL
);

-- One row per open account and month-end of 2025 and 2026.
CREATE TABLE deposit_balances (
    bank_id SMALLINT NOT NULL,
    account_id BIGINT NOT NULL,
    customer_id VARCHAR NOT NULL,
    balance_date DATE NOT NULL,
    balance DECIMAL(15, 2) NOT NULL,
    interest_rate DECIMAL(5, 4) NOT NULL
);

-- Customers' wire transfers in the fourth quarter of 2026.
CREATE TABLE transfers (
    bank_id SMALLINT NOT NULL,
    transfer_id BIGINT NOT NULL,                -- unique only within the bank
    account_id BIGINT NOT NULL,
    customer_id VARCHAR NOT NULL,
    value_date DATE NOT NULL,
    direction VARCHAR NOT NULL,                 -- in or out
    other_bank_id SMALLINT,                     -- NULL if the other bank is not supervised
    amount DECIMAL(15, 2) NOT NULL
);

-- One row per credit facility and month-end of 2026.
CREATE TABLE exposures (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,                -- unique only within the bank
    counterparty_id VARCHAR NOT NULL,
    report_date DATE NOT NULL,
    instrument VARCHAR NOT NULL,
    drawn DECIMAL(15, 2) NOT NULL,
    undrawn DECIMAL(15, 2) NOT NULL,
    eligible_collateral DECIMAL(15, 2) NOT NULL
);

-- Third-party guarantees in force at the end of 2026. A facility has at most one.
CREATE TABLE guarantees (
    bank_id SMALLINT NOT NULL,
    facility_id BIGINT NOT NULL,
    guarantor_id VARCHAR NOT NULL,
    guaranteed_amount DECIMAL(15, 2) NOT NULL
);

-- Unsecured deals with financial institutions, traded in 2026.
CREATE TABLE money_market_deals (
    bank_id SMALLINT NOT NULL,
    deal_id BIGINT NOT NULL,                    -- unique only within the bank
    counterparty_id VARCHAR NOT NULL,
    side VARCHAR NOT NULL,                      -- the bank's cash leg: lend or borrow
    trade_date DATE NOT NULL,
    maturity_date DATE NOT NULL,
    currency VARCHAR NOT NULL,
    principal DECIMAL(15, 2) NOT NULL,          -- in the deal's currency
    rate DECIMAL(6, 5) NOT NULL
);

-- Repurchase agreements traded in 2026.
CREATE TABLE repos (
    bank_id SMALLINT NOT NULL,
    repo_id BIGINT NOT NULL,                    -- unique only within the bank
    counterparty_id VARCHAR NOT NULL,
    side VARCHAR NOT NULL,                      -- the bank's cash leg: lend or borrow
    trade_date DATE NOT NULL,
    maturity_date DATE NOT NULL,
    cash_amount DECIMAL(15, 2) NOT NULL,
    rate DECIMAL(6, 5) NOT NULL,
    is_cleared BOOLEAN NOT NULL
);

-- Securities delivered or received under each repo.
CREATE TABLE repo_collateral (
    bank_id SMALLINT NOT NULL,
    repo_id BIGINT NOT NULL,
    line_number SMALLINT NOT NULL,
    isin VARCHAR NOT NULL,
    market_value DECIMAL(15, 2) NOT NULL,
    haircut DECIMAL(4, 3) NOT NULL
);

-- The banks' own securities at the end of 2026, one row per lot.
CREATE TABLE holdings (
    bank_id SMALLINT NOT NULL,
    lot_id BIGINT NOT NULL,                     -- unique only within the bank
    isin VARCHAR NOT NULL,
    portfolio VARCHAR NOT NULL,
    book_value DECIMAL(15, 2) NOT NULL,
    market_value DECIMAL(15, 2) NOT NULL,
    is_encumbered BOOLEAN NOT NULL
);

-- The office's private registers. About 1% of counterparties are missing.
CREATE TABLE counterparties (
    counterparty_id VARCHAR NOT NULL,           -- 20 characters
    legal_name VARCHAR NOT NULL,
    sector_code VARCHAR NOT NULL,
    country_code VARCHAR NOT NULL,
    credit_quality_step SMALLINT,               -- 1 (best) to 6; NULL if unrated
    parent_id VARCHAR,                          -- direct parent; NULL without one
    group_id INTEGER                            -- group of connected clients; NULL if independent
);

CREATE TABLE client_groups (
    group_id INTEGER NOT NULL,
    group_name VARCHAR NOT NULL,
    head_id VARCHAR NOT NULL,                   -- ultimate parent
    is_watchlisted BOOLEAN NOT NULL
);

-- dependent_id earns revenue_share of its revenue from provider_id.
CREATE TABLE economic_dependencies (
    dependent_id VARCHAR NOT NULL,
    provider_id VARCHAR NOT NULL,
    revenue_share DECIMAL(3, 2) NOT NULL
);

CREATE TABLE securities (
    isin VARCHAR NOT NULL,                      -- 12 characters
    issuer_id VARCHAR NOT NULL,
    asset_class VARCHAR NOT NULL,
    redemption_date DATE NOT NULL
);

-- Public reference tables.
CREATE TABLE supervised_banks (
    bank_id SMALLINT NOT NULL,
    bank_name VARCHAR NOT NULL,
    lei VARCHAR NOT NULL                        -- the bank's counterparty_id
);

CREATE TABLE sectors (
    sector_code VARCHAR NOT NULL,
    sector_name VARCHAR NOT NULL,
    is_financial BOOLEAN NOT NULL,
    stable_funding_factor DECIMAL(3, 2) NOT NULL
);

CREATE TABLE countries (
    country_code VARCHAR NOT NULL,
    country_name VARCHAR NOT NULL,
    area VARCHAR NOT NULL
);

CREATE TABLE currencies (
    currency VARCHAR NOT NULL,
    euros_per_unit DECIMAL(7, 4) NOT NULL
);

CREATE TABLE asset_classes (
    asset_class VARCHAR NOT NULL,
    hqla_level VARCHAR NOT NULL,                -- high-quality liquid assets: 1, 2A, 2B or none
    liquidity_haircut DECIMAL(3, 2) NOT NULL,
    repo_haircut_floor DECIMAL(4, 3) NOT NULL
);

-- Thirty-day stress assumptions.
CREATE TABLE runoff_rates (
    scenario VARCHAR NOT NULL,
    sector_code VARCHAR NOT NULL,
    deposit_runoff DECIMAL(3, 2) NOT NULL,
    facility_drawdown DECIMAL(3, 2) NOT NULL
);
