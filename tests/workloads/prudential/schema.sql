-- Liquidity, market and counterparty risk: one supervisor (office) and six reporting banks.
-- The reference date is 2026-12-31. Amounts are in euros, except for deposits.balance.
-- client_code, issuer_code and parent_code all refer to entities.entity_code (12 characters).

-- Each bank's quarterly solvency and liquidity return for 2025 and 2026.
CREATE TABLE capital_returns (
    bank_id SMALLINT NOT NULL,
    as_of DATE NOT NULL,
    cet1_capital DECIMAL(18, 2) NOT NULL,
    risk_exposure_amount DECIMAL(18, 2) NOT NULL,
    liquid_assets DECIMAL(18, 2) NOT NULL
);

-- One row per bank and client.
CREATE TABLE clients (
    bank_id SMALLINT NOT NULL,
    client_code VARCHAR NOT NULL,
    onboarded_on DATE NOT NULL,
    investor_class VARCHAR NOT NULL,            -- retail or professional, as assessed by the bank
    reviewed_on DATE                            -- latest due diligence; NULL if never reviewed
);

-- One row per open deposit account and month-end of 2026.
CREATE TABLE deposits (
    bank_id SMALLINT NOT NULL,
    account_number BIGINT NOT NULL,             -- unique only within the bank
    client_code VARCHAR NOT NULL,
    as_of DATE NOT NULL,
    deposit_type VARCHAR NOT NULL,
    currency VARCHAR NOT NULL,
    balance DECIMAL(14, 2) NOT NULL,            -- in the account's currency
    rate_bp SMALLINT NOT NULL                   -- annual interest in basis points
);

-- Movements of client funds in the fourth quarter of 2026.
CREATE TABLE cash_flows (
    bank_id SMALLINT NOT NULL,
    flow_id BIGINT NOT NULL,                    -- unique only within the bank
    client_code VARCHAR NOT NULL,
    settled_at TIMESTAMP NOT NULL,
    amount DECIMAL(14, 2) NOT NULL,             -- negative for a withdrawal
    peer_bank_id SMALLINT                       -- the other bank; NULL unless it is one of the six
);

-- Securities positions at the quarter-ends of 2025 and 2026.
CREATE TABLE holdings (
    bank_id SMALLINT NOT NULL,
    position_id BIGINT NOT NULL,                -- a holder may have several positions in one ISIN
    client_code VARCHAR,                        -- the custody client; NULL for the bank's own book
    as_of DATE NOT NULL,
    isin VARCHAR NOT NULL,
    portfolio VARCHAR NOT NULL,                 -- custody, trading, fair_value or amortised_cost
    acquisition_cost DECIMAL(14, 2) NOT NULL,
    market_value DECIMAL(14, 2) NOT NULL,
    is_pledged BOOLEAN NOT NULL
);

-- Open derivatives at the reference date. A client's trades with one bank are one netting set.
CREATE TABLE derivatives (
    bank_id SMALLINT NOT NULL,
    trade_id BIGINT NOT NULL,                   -- unique only within the bank
    client_code VARCHAR NOT NULL,
    risk_factor VARCHAR NOT NULL,
    side VARCHAR NOT NULL,                      -- the bank's side: long or short
    traded_on DATE NOT NULL,
    matures_on DATE NOT NULL,
    notional DECIMAL(14, 2) NOT NULL,
    fair_value DECIMAL(14, 2) NOT NULL,         -- positive if the client owes the bank
    is_cleared BOOLEAN NOT NULL
);

-- Margin that the banks called from clients in the fourth quarter of 2026.
CREATE TABLE margin_calls (
    bank_id SMALLINT NOT NULL,
    call_id BIGINT NOT NULL,                    -- unique only within the bank
    client_code VARCHAR NOT NULL,
    called_on DATE NOT NULL,
    called_amount DECIMAL(14, 2) NOT NULL,
    received_amount DECIMAL(14, 2) NOT NULL,
    outcome VARCHAR NOT NULL                    -- met, disputed or failed
);

-- The office's private register of persons and legal entities.
CREATE TABLE entities (
    entity_code VARCHAR NOT NULL,
    legal_name VARCHAR NOT NULL,                -- not unique
    sector VARCHAR NOT NULL,
    country_code VARCHAR NOT NULL,
    parent_code VARCHAR,                        -- NULL for ultimate parents and independent entities
    rating VARCHAR,                             -- NULL if unrated
    total_assets DECIMAL(16, 2),                -- NULL for households and if not filed
    is_watchlisted BOOLEAN NOT NULL
);

-- Public list of listed securities.
CREATE TABLE securities (
    isin VARCHAR NOT NULL,
    issuer_code VARCHAR NOT NULL,
    instrument_type VARCHAR NOT NULL,
    risk_factor VARCHAR NOT NULL,
    modified_duration DECIMAL(4, 2),            -- NULL for shares
    liquidity_haircut DECIMAL(3, 2) NOT NULL
);

-- Public list of countries. ZZ is the home country.
CREATE TABLE countries (
    country_code VARCHAR NOT NULL,
    country_name VARCHAR NOT NULL,
    country_group VARCHAR NOT NULL              -- domestic, union, third_country or offshore
);

-- Public month-end exchange rates, including a rate of 1 for EUR.
CREATE TABLE fx_rates (
    currency VARCHAR NOT NULL,
    as_of DATE NOT NULL,
    euro_rate DECIMAL(6, 4) NOT NULL            -- euros per unit of currency
);

-- Public classification of deposits.
CREATE TABLE deposit_types (
    deposit_type VARCHAR NOT NULL,
    is_insurable BOOLEAN NOT NULL,
    outflow_rate DECIMAL(3, 2) NOT NULL         -- share withdrawn in 30 days of stress
);

-- Public stress scenarios.
CREATE TABLE scenario_shocks (
    scenario VARCHAR NOT NULL,
    risk_factor VARCHAR NOT NULL,
    price_change DECIMAL(4, 3) NOT NULL         -- relative change in the value of a long position
);
