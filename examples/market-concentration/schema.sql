-- Each ride-hailing company holds its own trips. A price of zero marks a cancelled trip.
CREATE TABLE trips (
    company_id SMALLINT     NOT NULL,
    trip_date  DATE         NOT NULL,
    price      DECIMAL(8,2) NOT NULL
);
