# Bug 900: a computed pattern splits a character on an answer table

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** Beside a form that reports refuse, `regexp_extract('é', '\' || 'C')` sent invalid UTF-8 to the client. Release 0.3.0 does too.
- **Cause.** The allow-list of direct evaluation searched the statement's text for `\C`. That also refused a harmless string such as `'D:\Credit'`.
- **Failed attempt.** Macros with the functions' names cannot pass on the options, which DuckDB requires to be constant when it creates the macro.
- **Fix.** `AddUtf8Checks` wraps each call whose pattern is computed or has `\C` in a check of its result, as reports do.
- **Test.** `answer_table_compatibility.pattern_that_splits_a_character`.
