CREATE TABLE visits (
    site       SMALLINT NOT NULL,
    visit_id   INTEGER  NOT NULL,
    patient_id INTEGER,
    diagnosis  VARCHAR,
    cost       DECIMAL(10,2),
    days       INTEGER  NOT NULL,
    admitted   DATE     NOT NULL,
    is_urgent  BOOLEAN
);

CREATE TABLE prescriptions (
    patient_id INTEGER,
    drug       VARCHAR NOT NULL,
    dose       INTEGER,
    issued     DATE    NOT NULL
);

CREATE TABLE patients (
    patient_id INTEGER NOT NULL,
    name       VARCHAR NOT NULL,
    region     VARCHAR,
    birth_year INTEGER NOT NULL,
    weight     DOUBLE,
    parent_id  INTEGER
);

-- Empty at every owner.
CREATE TABLE recalls (patient_id INTEGER, amount DECIMAL(10,2));

CREATE TABLE diagnoses (code VARCHAR NOT NULL, category VARCHAR NOT NULL, severity DECIMAL(3,1));
