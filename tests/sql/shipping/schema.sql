CREATE TABLE shipments (
    carrier     VARCHAR       NOT NULL,
    tracking    VARCHAR       NOT NULL,
    customer    VARCHAR,
    origin      VARCHAR       NOT NULL,
    destination VARCHAR       NOT NULL,
    pieces      TINYINT       NOT NULL,
    price       DECIMAL(18,4) NOT NULL,
    mass        DOUBLE,
    departed    TIMESTAMP     NOT NULL,
    arrived     DATE,
    note        VARCHAR
);

CREATE TABLE customers (customer VARCHAR NOT NULL, segment VARCHAR NOT NULL, credit BIGINT, discount DECIMAL(4,3));

-- Values at the limits of their types.
CREATE TABLE extremes (label VARCHAR NOT NULL, big BIGINT, huge HUGEINT, wide DECIMAL(38,10), unsigned UBIGINT, real_value DOUBLE);

CREATE TABLE ports (port VARCHAR NOT NULL, country VARCHAR NOT NULL, fee DECIMAL(6,2) NOT NULL);
