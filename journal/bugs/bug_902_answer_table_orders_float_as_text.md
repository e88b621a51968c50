# Bug 902: an answer table orders `FLOAT` and `INTERVAL` columns as text

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `max(rate)` of 8.5 to 11.5 was 9.5, and the longest duration was "9 days". Comparisons with a string were wrong too. Release 0.3.0 has it.
- **Cause.** An answer holds such a value as `VARCHAR`, and the table took its types from the answer.
- **Fix.** `AnswerReader` binds the logged text of the latest answer's report, and the table's view casts each such column back. No format changes, so stored answers get the types too.
- **Cost.** One cached binding for each report with a text column. `LIKE` on such a column needs a cast, and `rate::DOUBLE` is the value of the `FLOAT`, as in a report.
- **Failed attempt.** Under the current policy the text no longer bound once its table was dropped, and the column was text again. The binding now uses the policy of the answer's batch, and the current one only if this coordinator has no copy of that (bug 966).
- **After a disk loss.** It removes the local copy of a policy that came from a federation file. Asking other coordinators during the query caused bug 966, so `ReportIndex::FetchMissingPolicies` asks at the coordinator's start, and again until they answer. Without the policy, a text column of an answer raises `22000` if all of its values are texts of one such type. The start can take 3 s longer for each coordinator that does not answer.
- **Tests.** `answer_table_meaning.columns_that_an_answer_holds_as_text`, `answer_table_columns.policy_drops_table_of_report`, and `earlier_policy_during_outage.column_type_without_local_policy` and `column_type_without_any_policy`.
