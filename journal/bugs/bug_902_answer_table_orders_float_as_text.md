# Bug 902: an answer table orders `FLOAT` and `INTERVAL` columns as text

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `max(rate)` of 8.5 to 11.5 was 9.5, and the longest duration was "9 days". Comparisons with a string were wrong too. Release 0.3.0 has it.
- **Cause.** An answer holds such a value as `VARCHAR`, and the table took its types from the answer.
- **Fix.** `AnswerReader` binds the logged text of the latest answer's report, and the table's view casts each such column back. No format changes, so stored answers get the types too.
- **Cost.** One cached binding for each report with a text column. `LIKE` on such a column needs a cast, and `rate::DOUBLE` is the value of the `FLOAT`, as in a report.
- **Limit.** The binding uses the current policy. If that no longer has the report's tables, or has changed the column's type, the column is text until the report runs again.
- **Test.** `answer_table_meaning.columns_that_an_answer_holds_as_text`.
