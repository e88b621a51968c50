-- owner: office
INSERT INTO accounts VALUES (1, 1), (2, 1), (3, 2);

-- owner: north
INSERT INTO events VALUES (1, 1, '-infinity', 'infinity', 'XK42'), (2, 1, '2026-08-01', '2026-08-01 10:30:15', ''),
                          (3, 2, '9999-12-31', NULL, 'a,b,c,d');
INSERT INTO postings VALUES (1, -7, -0.07, '2026-01-31'), (2, 1e37, 1e35, '2026-02-28'), (2, -3, NULL, 'infinity'),
                            (9, 1e38, 9e35, '5881580-07-10'), (9, 1e38, 9e35, '2026-03-01');

-- owner: south
INSERT INTO events VALUES (4, 2, 'infinity', '-infinity', NULL), (5, 3, '2026-11-30', '1969-12-31 23:59:59', 'größe,7');
INSERT INTO postings VALUES (1, 5, 1.25, '2025-12-31'), (3, -1e37, -1e35, '1969-12-31');
