CREATE OR REPLACE TEMP MACRO get_price(basket, item) AS ((basket * 7919 + item * (basket * basket * 31 + 2)) % 9973 + 1) * 0.01;

-- owner: office
INSERT INTO baskets SELECT range, get_price(range, 0) + get_price(range, 1), 50, 1e9 + range / 7 FROM range(40);

-- owner: north
INSERT INTO items SELECT range, get_price(range, 0), 1e9 + range / 7 + 1e-3, 2020 + range % 7 FROM range(40);
INSERT INTO items SELECT range, get_price(range, 1), 1e9 + range / 7 + 3e-3, 2021 + range % 3 FROM range(20);
INSERT INTO trios VALUES (0, 1.97), (0, 21.22), (1, 71.72), (1, 46.67), (2, 6.95), (2, 13.54);

-- owner: south
INSERT INTO items SELECT range, get_price(range, 1), 1e9 + range / 7 + 2e-3, 2022 + range % 5 FROM range(20, 40);
INSERT INTO trios VALUES (0, 59.49), (1, 13.41), (2, 52.98);
INSERT INTO risks VALUES (1, 1e10, 2e-7), (1, 2e10, 1e-7), (2, 1e10, 1e-7), (2, 2e10, 2e-7), (3, -2e10, 1e-7), (3, -1e10, 0),
                         (4, 1e200, 2e200), (4, 2e200, 1e200);
