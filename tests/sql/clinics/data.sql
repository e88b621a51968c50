-- owner: public
INSERT INTO diagnoses VALUES
  ('flu', 'infection', 1.0), ('cold', 'infection', 0.5), ('fracture', 'injury', 2.5), ('burn', 'injury', NULL),
  ('refund', 'billing', 0.0), ('unseen', 'other', 9.9);

-- owner: registry
INSERT INTO patients VALUES
  (1, 'Ada', 'coast', 1950, 61.5, NULL), (2, 'Bo', 'coast', 1980, 80.25, 1), (3, 'Cy', 'hills', 1980, NULL, 1),
  (4, 'Dée', 'hills', 2001, 55.1, 2), (5, '', NULL, 1999, 72.0, 2), (6, 'Flo', 'plain', 1965, 90.7, NULL),
  (7, 'Ada', NULL, 2010, 33.3, 6), (8, 'O''Hara', 'coast', 1971, 80.25, 99), (-3, 'Neg', 'hills', 1944, 68.0, NULL);

-- owner: north
INSERT INTO visits VALUES
  (1, 1, 1, 'flu', 100.00, 2, '2024-01-15', false), (1, 2, 1, 'flu', 100.00, 3, '2024-02-29', true),
  (1, 3, 2, 'fracture', 2500.50, 14, '2024-03-01', true), (1, 4, 3, 'cold', NULL, 0, '2023-12-31', NULL),
  (1, 5, NULL, 'flu', 75.25, 1, '2024-06-30', false), (1, 6, 4, NULL, 10.05, 0, '2024-07-01', false),
  (1, 7, 42, 'burn', 640.00, 5, '2025-01-01', true), (1, 8, 5, 'refund', 30.00, 0, '2024-05-05', false),
  (1, 9, -3, 'cold', 0.00, 1, '1969-12-31', NULL), (1, 10, 2, 'cold', 19.99, 0, '2024-03-01', false);
INSERT INTO prescriptions VALUES
  (1, 'aspirin', 100, '2024-01-15'), (1, 'aspirin', 100, '2024-01-15'), (2, 'insulin', 12, '2024-03-02'),
  (NULL, 'statin', 20, '2024-04-01'), (6, 'statin', NULL, '2024-04-02'), (77, 'aspirin', 300, '2023-01-01');

-- owner: south
INSERT INTO visits VALUES
  (2, 1, 1, 'cold', 45.10, 1, '2024-01-15', false), (2, 2, 2, 'fracture', 1800.00, 9, '2024-04-10', true),
  (2, 3, 5, 'refund', -30.00, 0, '2024-05-06', false), (2, 4, NULL, NULL, NULL, 4, '2024-08-08', NULL),
  (2, 5, 6, 'flu', 100.00, 2, '2024-11-30', false), (2, 6, 6, 'burn', 333.33, 7, '2024-12-01', true),
  (2, 7, 42, 'flu', 12.00, 0, '2025-02-28', false), (2, 8, 3, 'cold', NULL, 2, '2024-09-09', true),
  (2, 11, 1, 'flu', 250.75, 6, '2025-03-31', true);
INSERT INTO prescriptions VALUES
  (1, 'statin', 40, '2024-02-01'), (2, 'insulin', 14, '2024-04-11'), (2, 'aspirin', 75, '2024-04-11'),
  (7, 'aspirin', 50, '2024-10-10'), (NULL, 'insulin', NULL, '2024-12-24'), (4, 'statin', 0, '2024-07-01');
