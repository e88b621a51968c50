-- Each basket has two rows, so that its sums do not depend on their order.
CREATE TABLE items (basket INTEGER NOT NULL, price DECIMAL(9,2) NOT NULL, reading DOUBLE, year INTEGER NOT NULL);

CREATE TABLE baskets (basket INTEGER NOT NULL, total DECIMAL(9,2) NOT NULL, rate DECIMAL(5,2) NOT NULL, baseline DOUBLE);

-- The three shares of each trio have one floating-point sum in every order, which is not their rounded exact sum.
CREATE TABLE trios (trio INTEGER NOT NULL, price DECIMAL(9,2) NOT NULL);

-- Each basket has two rows, whose factors differ so much in magnitude that their sum absorbs one.
CREATE TABLE risks (basket INTEGER NOT NULL, exposure DOUBLE NOT NULL, probability DOUBLE NOT NULL);
