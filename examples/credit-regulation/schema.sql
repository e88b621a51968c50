-- The regulator knows where each person lives.
CREATE TABLE residents (
    person_id   VARCHAR NOT NULL,
    postal_code VARCHAR NOT NULL
);

-- Each credit agency holds the scores of the people that it rates.
CREATE TABLE scores (
    person_id VARCHAR NOT NULL,
    score     INTEGER NOT NULL
);
