-- query: open_ends_of_string
SELECT code[3:], code[:2], code[:], code[-2:], code[:-2], code[id:], code[2:3], code[1] FROM events ORDER BY id;

-- query: open_ends_of_list
SELECT parts[2:]::VARCHAR, parts[:2]::VARCHAR, parts[:-:-1]::VARCHAR, parts[2:-:2]::VARCHAR, parts[:2:-1]::VARCHAR
FROM (SELECT id, string_split(code, ',') parts FROM events) ORDER BY id;

-- query: in_filter_and_group
SELECT code[:1], count(*) FROM events WHERE code[2:] <> '' GROUP BY 1;

-- query: of_constant
SELECT 'abcdef'[3:], count(*) FROM events;
