# Bug 694: a count or the outcome tested one chosen row

- **Found by** the documents, and shown by an independent test of the privacy guards, by a model.
- **Symptom.** Under default terms, `count(*) ... WHERE id IN (7, -1) AND amount > x` gave 1 or 0.
- **Cause.** Only a key that was provably constant made a query detail.
- **Fix.** Every test of an identifier or a many-valued string is detail, as is an equality of a many-valued number with a constant other than 0, and a join of either with constant rows. A query's text can no longer name a row by its key.
- **What the output implies.** The recipient can still list the row in its own table, or know it by its categories. Take any filter that keeps that row and 1,000 others whose results it knows: the count is 1,000 or 1,001.
  Both are counts of many rows, and exact answers must differ, so no guard closes this. To withhold an empty answer like one of a single row would hide only the case without other rows, and would withhold every harmless count of 0.
  `approve` now says that the recipient can learn this.
- **Tests.** `guarded_values.outcome_tests_chosen_row`, `AggregateGuardTest.NoConditionTestsAKey`, `protected_detail.approve_states_what_an_answer_implies`.
- **Cost.** A filter on a key, or on a string with over 256 values, needs `--allow-detail`.
