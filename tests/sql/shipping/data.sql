CREATE MACRO draw(i, salt, n) AS (hash(getvariable('organization') || ':' || i || ':' || salt) % n)::INTEGER;
CREATE MACRO pick(i, salt, options) AS options[1 + draw(i, salt, len(options)::UBIGINT)];
-- Low numbers are frequent.
CREATE MACRO skewed(i, salt, n) AS draw(i, salt, n) * draw(i, salt || '2', n) // n;

-- owner: public
INSERT INTO ports VALUES ('AMS', 'NL', 12.50), ('RTM', 'NL', 9.99), ('HAM', 'DE', 11.00), ('SIN', 'SG', 0.00), ('OSL', 'NO', 20.00);

-- owner: insurer
INSERT INTO customers
SELECT 'customer-' || i, pick(i, 'segment', ['retail', 'retail', 'industry', 'government']),
       pick(i, 'rated', [NULL, 1, 1, 1]) * draw(i, 'credit', 20000), draw(i, 'discount', 250) * 0.001
FROM range(300) t(i) WHERE i % 7 <> 3;

-- owner: air rail sea
INSERT INTO shipments
SELECT upper(getvariable('organization')), 'T' || i,
       CASE WHEN draw(i, 'anonymous', 25) > 0 THEN 'customer-' || skewed(i, 'customer', 400) END,
       pick(i, 'origin', ['AMS', 'AMS', 'RTM', 'HAM', 'SIN']), pick(i, 'destination', ['AMS', 'RTM', 'HAM', 'SIN']),
       1 + draw(i, 'pieces', 120), (draw(i, 'price', 50000000) - 1000000) * 0.0001,
       pick(i, 'weighed', [NULL, 1, 1, 1]) * draw(i, 'mass', 100000) / 7,
       TIMESTAMP '2023-11-01' + to_minutes(draw(i, 'departed', 700000)),
       pick(i, 'delivered', [NULL, DATE '2025-03-01' + draw(i, 'arrived', 60)]),
       pick(i, 'note', [NULL, '', 'fragile', 'Fragile', 'fragile glass', '100%_cotton', 'größe', '42'])
FROM range(CASE getvariable('organization') WHEN 'sea' THEN 420 WHEN 'air' THEN 150 ELSE 30 END) t(i);

-- owner: air
INSERT INTO extremes VALUES
  ('high', 9223372036854775807, 85070591730234615865843651857942052863, 4999999999999999999999999999.9999999999, 18446744073709551615, 1e308),
  ('low', -9223372036854775808, -85070591730234615865843651857942052864, -0.0000000001, 0, -1e-308),
  ('mixed', 5, -5, 0.5, 5, 0.1), ('null', NULL, NULL, NULL, NULL, NULL);

-- owner: sea
INSERT INTO extremes VALUES
  ('high', 9223372036854775807, 85070591730234615865843651857942052863, 4999999999999999999999999999.9999999999, 18446744073709551615, 1e307),
  ('low', -9223372036854775807, -1, -4999999999999999999999999999.9999999999, 1, -2.5),
  ('mixed', -5, 5, -0.5, 7, 0.2), ('null', NULL, NULL, NULL, NULL, NULL);
