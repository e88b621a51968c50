CREATE TABLE sales (
    store    VARCHAR      NOT NULL,
    product  INTEGER,
    channel  VARCHAR      NOT NULL,
    quantity SMALLINT     NOT NULL,
    revenue  DECIMAL(9,2)
);

CREATE TABLE products (
    product  INTEGER  NOT NULL,
    family   INTEGER  NOT NULL,
    replaces INTEGER,
    brand    VARCHAR,
    shelf    SMALLINT NOT NULL,
    is_food  BOOLEAN  NOT NULL,
    weight   DOUBLE   NOT NULL
);

CREATE TABLE imports (product INTEGER NOT NULL, origin VARCHAR, duty DECIMAL(5,2) NOT NULL);

CREATE TABLE recalls (product INTEGER NOT NULL, reason VARCHAR NOT NULL);
