# Bug 867: an answer table refuses a form that reports refuse beside one that they correct

- **Found by** an independent test of the fix of bug 638, by a model.
- **Symptom.** `avg` of a `DOUBLE` over a `RANGE` offset gets `0A000`, as does `stddev` in a statement with `COLLATE`. Release 0.3.0 answers them, without the defined last bits.
- **Cause.** The importer refuses the statement, and DuckDB's own answer would lack a correction.
- **Open.** The fix of bug 865 covers the statements without a corrected form. The others need the importer to accept each refused form for one owner.
- **Test.** `answer_table_compatibility.moving_average_of_doubles`, expected to fail.
