CREATE MACRO draw(i, salt, n) AS (hash(getvariable('organization') || ':' || i || ':' || salt) % n)::INTEGER;

-- owner: maker
-- Family 0 has a third of the products. Families and replaced products that are multiples of 7 are not listed.
INSERT INTO products
SELECT i, CASE WHEN i % 3 = 0 THEN 0 WHEN i % 3 = 1 THEN i ELSE draw(i, 'family', 60) - 30 END,
       CASE WHEN i % 4 = 0 THEN draw(i, 'replaces', 90) END,
       CASE WHEN i % 9 > 0 THEN repeat('b', draw(i, 'length', 3)) || CASE WHEN i % 5 > 0 THEN draw(i, 'brand', 30)::VARCHAR ELSE '' END END,
       draw(i, 'shelf', 50) - 25, draw(i, 'food', 3) = 0, draw(i, 'weight', 40) / 4 - 0.0
FROM range(-100, 700) t(i) WHERE i % 7 <> 0;

-- owner: north south west
INSERT INTO sales
SELECT upper(getvariable('organization')), CASE WHEN draw(i, 'unknown', 40) > 0 THEN draw(i, 'product', 850) - 120 END,
       ['shop', 'web'][1 + draw(i, 'channel', 2)], draw(i, 'quantity', 7) - 2,
       CASE WHEN draw(i, 'priced', 5) > 0 THEN (draw(i, 'revenue', 20000) - 3000) * 0.01 END
FROM range(CASE getvariable('organization') WHEN 'north' THEN 1500 WHEN 'south' THEN 900 ELSE 0 END) t(i);

-- owner: customs west
INSERT INTO imports
SELECT i, CASE WHEN i % 11 > 0 THEN 'origin ' || draw(i, 'origin', 45) END, draw(i, 'duty', 900) * 0.01
FROM range(700) t(i) WHERE draw(i, 'imported', 8) > 0;
