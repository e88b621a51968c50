-- owner: office
INSERT INTO companies SELECT range, 'C' || range, nullif(range * 3, 12) FROM range(20);

-- owner: north
INSERT INTO licenses SELECT range, 'license of the northern authority, number ' || range FROM range(3, 25);
