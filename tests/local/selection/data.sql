CREATE MACRO draw(i, salt, n) AS (hash(getvariable('organization') || ':' || i || ':' || salt) % n)::INTEGER;

-- The tariff 'night' has 3 rows per owner, and no voltage. The energy ascends with the meter at one owner.
-- owner: east north south
INSERT INTO readings
SELECT CASE getvariable('organization') WHEN 'east' THEN 1 WHEN 'north' THEN 2 ELSE 3 END, i,
       CASE WHEN i < 3 THEN 'night' WHEN draw(i, 'tariff', 10) > 0 THEN 'day' END,
       CASE getvariable('organization') WHEN 'north' THEN i ELSE draw(i, 'energy', 2000000) - 500000 END * 0.001,
       CASE WHEN draw(i, 'outages', 10) = 0 THEN draw(i, 'count', 4) ELSE 0 END,
       CASE WHEN i >= 3 AND draw(i, 'measured', 3) > 0 THEN 200 + draw(i, 'voltage', 60) END
FROM range(CASE getvariable('organization') WHEN 'east' THEN 2000 ELSE 30000 END) t(i);
