# Bug 876: answer tables evaluated two forms that DuckDB answers wrongly

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** `CASE WHEN id < 5 THEN TRY(code::INTEGER) END` gave uninitialized numbers, and `count(*)` over a frame with a negative offset was negative. Release 0.3.0 has both.
- **Cause.** The allow-list of bug 865 checked calls but not the operator `TRY`, and the kinds of a frame's bounds but not their offsets.
- **Fix.** It excludes `TRY`, and a count whose `ROWS` or `GROUPS` offset is no nonnegative constant. Such a statement gets the importer's refusal.
- **Test.** `answer_table_compatibility.forms_that_duckdb_answers_wrongly`.
- **Cost.** `TRY` is refused also where DuckDB is right.
- **Not fixed.** The check for the pattern `\C` reads the text, so a pattern that is concatenated from two literals can still return part of a character.
