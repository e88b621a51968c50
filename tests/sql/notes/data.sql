-- owner: north
INSERT INTO notes VALUES (1, repeat('long täxt ', 28), '17', 999999999, -99999999.99), (1, 'short', '4', 5, 1.5),
                         (2, repeat('a,b', 100), 'x''y', 7, 2);

-- owner: south
INSERT INTO notes VALUES (1, repeat('long täxt ', 28), '17', 3, 0), (3, '', '9', 888888888, -88888888);
