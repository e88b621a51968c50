-- owner: public
INSERT INTO months VALUES ('2026-01-01', 2), ('2026-02-01', 3), ('2026-03-01', 5);

-- owner: office
INSERT INTO accounts VALUES (1, 1), (2, 1), (3, 2);
INSERT INTO limits VALUES (1, 300, 600, '2026-02-10'), (1, 1, 9223372036854775807, '2026-04-01'), (2, 100, NULL, NULL),
                          (2, 5, 200, '2026-01-01'), (4, 0, 0, 'infinity');

-- owner: north
INSERT INTO postings VALUES (1, 'valid', 5, '5', '2026-01-31', 'year'), (1, 'valid', 1, '400', '2026-02-28', 'day'),
                            (2, 'valid', NULL, NULL, '2026-03-01', 'month'), (999999999, 'void', -999999999, 'n/a', '5881580-07-10', 'none');

-- owner: south
INSERT INTO postings VALUES (2, 'valid', 2, '7', '2026-01-05', 'year'), (3, 'valid', 7, '-3', '2025-12-31', 'day'),
                            (999999999, 'void', -999999999, '', '5881580-07-10', '');
