-- owner: regulator
INSERT INTO register SELECT i, i % 50000 FROM range(60000) t(i);

-- owner: north south
INSERT INTO events SELECT 4 * i + (getvariable('organization') = 'north')::INTEGER FROM range(7000) t(i);
