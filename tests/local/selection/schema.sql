CREATE TABLE readings (
    utility SMALLINT      NOT NULL,
    meter   INTEGER       NOT NULL,
    tariff  VARCHAR,
    energy  DECIMAL(8,3)  NOT NULL,
    outages TINYINT       NOT NULL,
    voltage SMALLINT
);
