CREATE MACRO draw(i, salt, n) AS (hash(getvariable('organization') || ':' || i || ':' || salt) % n)::INTEGER;

-- Subscriber 0 is the empty string, which encodes like padding, and has calls in most hours. West has no rows.
-- owner: east north south
INSERT INTO calls
SELECT CASE getvariable('organization') WHEN 'east' THEN 1 WHEN 'north' THEN 2 ELSE 3 END,
       CASE WHEN i < 60 THEN '' WHEN i >= 70 THEN 'n' || draw(i, 'subscriber', 900) END,
       CASE WHEN draw(i, 'known', 9) > 0 THEN draw(i, 'hour', CASE WHEN i < 60 THEN 24 ELSE 3 END) END,
       draw(i, 'roaming', 4) = 0, draw(i, 'seconds', 200) - 20
FROM range(1500) t(i);
