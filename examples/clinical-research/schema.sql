-- Each hospital holds its own diagnoses and medications. A patient has the same pseudonym at both.
CREATE TABLE diagnoses (
    patient_id   INTEGER NOT NULL,
    diagnosis    VARCHAR NOT NULL,
    diagnosed_on DATE    NOT NULL
);

CREATE TABLE medications (
    patient_id    INTEGER NOT NULL,
    medication    VARCHAR NOT NULL,
    prescribed_on DATE    NOT NULL
);

-- The pseudonyms of the patients in a study of C. difficile infections; public.
CREATE TABLE cohort (patient_id INTEGER NOT NULL);
