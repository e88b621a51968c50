-- query: replace
SELECT count(DISTINCT replace(note, ' ', '__')) FROM notes;

-- query: regexp_replace
SELECT count(DISTINCT regexp_replace(note, '(o|,)', '<\1\1>', 'g')) FROM notes;

-- query: regexp_extract
SELECT count(DISTINCT regexp_extract(note, '.*')) FROM notes;

-- query: split_part
SELECT count(DISTINCT split_part(note, ';', 1)) FROM notes;

-- query: strip_accents
SELECT count(DISTINCT strip_accents(note)) FROM notes;

-- query: translate
SELECT count(DISTINCT translate(note, 'a', 'ä')) FROM notes;

-- query: format
SELECT count(DISTINCT format('{} {:>20}', note, code)) FROM notes;

-- query: printf
SELECT count(DISTINCT printf('%300s', code)) FROM notes;

-- query: hex
SELECT count(DISTINCT hex(note)) FROM notes;

-- query: lpad
SELECT count(DISTINCT lpad(code, 300, 'ü')) FROM notes;

-- query: repeat
SELECT count(DISTINCT repeat(code, 100)) FROM notes;

-- query: slice
SELECT count(DISTINCT note[2:]) FROM notes;

-- query: list
SELECT count(DISTINCT [note, code, NULL]::VARCHAR) FROM notes;

-- query: split
SELECT count(DISTINCT string_split(note, ',')::VARCHAR) FROM notes;

-- query: prefix_of_format
SELECT count(DISTINCT left(format('{0}{0}', note), 300)) FROM notes;

-- query: length_in_having
SELECT k FROM notes GROUP BY k HAVING max(length(replace(note, ' ', ''))) <= 260;

-- query: length_without_rule
SELECT k FROM notes GROUP BY k HAVING max(strlen(printf('%*s', 900 + k, code))) <= 902;

-- query: sum_of_lengths
SELECT sum(n) FROM (SELECT k, sum(length(printf('%*s', 90000 + k, code))) AS n FROM notes
                    GROUP BY k HAVING count(*) > 1);

-- query: length_of_case
SELECT max(length(upper(CASE WHEN k = 1 THEN printf('%*s', 900 + k, code) ELSE code END))) FROM notes;
