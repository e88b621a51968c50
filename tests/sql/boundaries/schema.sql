CREATE TABLE events (id INTEGER NOT NULL, account INTEGER NOT NULL, d DATE NOT NULL, ts TIMESTAMP, code VARCHAR);

-- The rows of account 9, which `accounts` lacks, overflow.
CREATE TABLE postings (account INTEGER NOT NULL, huge HUGEINT NOT NULL, wide DECIMAL(38,2), due DATE NOT NULL);

CREATE TABLE accounts (account INTEGER NOT NULL, tier INTEGER NOT NULL);
