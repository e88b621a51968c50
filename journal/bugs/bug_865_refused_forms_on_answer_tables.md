# Bug 865: answer tables refused statements that release 0.3.0 answers

- **Found by** an independent test of the fix of bug 638, by a model.
- **Symptom.** `0A000` for a `timestamptz` literal, `COLLATE`, `unnest` of a column, `array_to_string` and others, and an error for a calendar of over 32 days.
- **Cause.** Queries on answer tables inherited every refusal of the importer.
- **Fix.** DuckDB evaluates a refused or recursive statement as written, in UTC, if its syntax tree and bound plan have only operators and calls of an allow-list to which no correction applies (`CanEvaluateDirectly`). The remainder is bug 867.
- **Test.** `answer_table_compatibility.forms_that_reports_refuse`, `machine_time_zone.coordinator_west_of_utc`.
- **Cost.** A new correction in the importer needs a look at that list.
