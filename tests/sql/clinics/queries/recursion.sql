-- query: descendants
WITH RECURSIVE family AS (
  SELECT patient_id, patient_id AS root, 0 AS generation FROM patients WHERE parent_id IS NULL
  UNION ALL SELECT p.patient_id, f.root, f.generation + 1 FROM patients p JOIN family f ON f.patient_id = p.parent_id)
SELECT root, max(generation), sum(cost) FROM visits JOIN family USING (patient_id) GROUP BY root;

-- query: root_of_each_row
WITH RECURSIVE chain AS (
  SELECT patient_id, patient_id AS ancestor, parent_id FROM patients
  UNION ALL SELECT c.patient_id, p.patient_id, p.parent_id FROM chain c, patients p WHERE p.patient_id = c.parent_id)
SELECT ancestor, sum(cost) FROM visits JOIN chain USING (patient_id) WHERE parent_id IS NULL GROUP BY ancestor;

-- query: anchor_overlaps_step
WITH RECURSIVE family AS (
  SELECT patient_id, name AS path, 0 AS depth FROM patients WHERE birth_year < 1990
  UNION ALL SELECT p.patient_id, path || '/' || name, depth + 1 FROM patients p JOIN family f ON f.patient_id = p.parent_id
  WHERE depth < 3)
SELECT patient_id, count(*), max(length(path)) FROM family GROUP BY patient_id;

-- query: cycle_without_duplicates
WITH RECURSIVE relatives(id) AS (
  SELECT 4 UNION SELECT coalesce(parent_id, 5) FROM relatives JOIN patients ON id = patient_id)
SELECT id FROM relatives;

-- query: two_steps_across_owners
WITH RECURSIVE exposed AS (
  SELECT DISTINCT patient_id, 0 AS hops FROM visits WHERE days = 0
  UNION ALL SELECT parent_id, hops + 1 FROM exposed JOIN patients USING (patient_id) WHERE hops < 2)
SELECT hops, count(*), count(patient_id) FROM exposed GROUP BY hops;

-- query: public_series
WITH RECURSIVE bounds(low) AS (SELECT 1 UNION ALL SELECT low * 2 FROM bounds WHERE low < 10)
SELECT low, count(*) FROM bounds JOIN visits ON days >= low GROUP BY low;

-- query: public_cycle_without_duplicates
WITH RECURSIVE residues(n) AS (VALUES (1), (1) UNION SELECT n * 3 % 7 FROM residues) SELECT n FROM residues;

-- query: aggregate_in_step
-- expect import refusal: aggregate outside it
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT max(parent_id) FROM r JOIN patients ON patient_id = n) SELECT n FROM r;

-- query: deepest_ancestor
WITH RECURSIVE chain AS (
  SELECT patient_id, patient_id AS ancestor, parent_id, 1 AS depth FROM patients
  UNION ALL SELECT c.patient_id, p.patient_id, p.parent_id, depth + 1 FROM chain c JOIN patients p ON p.patient_id = c.parent_id
  WHERE depth < 4)
SELECT patient_id, ancestor, depth FROM chain QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY depth DESC) = 1;
