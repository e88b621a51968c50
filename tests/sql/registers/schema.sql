CREATE TABLE companies (company INTEGER NOT NULL, symbol VARCHAR NOT NULL, employees INTEGER);

CREATE TABLE licenses (company INTEGER NOT NULL, license VARCHAR NOT NULL);
