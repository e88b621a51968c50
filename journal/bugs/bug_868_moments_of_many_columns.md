# Bug 868: the moments of many columns of an answer table exceed the memory limit

- **Found by** an independent test of the fix of bug 774, by a model.
- **Symptom.** `avg` and `stddev` of 120 `DOUBLE` columns of 10 rows fail with `54000`. Those of 60 columns pass, and release 0.3.0 answers both.
- **Cause.** Not measured. Each exact moment expands to many expressions on wide integers.
- **Open.** No fix has been tried.
- **Test.** `answer_table_compatibility.moments_of_many_columns`, expected to fail.
