-- Account 999999999 is in no other table, and every expression of the queries fails in its rows.
CREATE TABLE postings (account INTEGER NOT NULL, status VARCHAR NOT NULL, amount INTEGER, code VARCHAR, due DATE NOT NULL, unit VARCHAR);

CREATE TABLE accounts (account INTEGER NOT NULL, tier INTEGER NOT NULL);

-- Several rows per account.
CREATE TABLE limits (account INTEGER NOT NULL, low INTEGER NOT NULL, high BIGINT, day DATE);

CREATE TABLE months (month DATE NOT NULL, rate INTEGER NOT NULL);
