# Bug 694: a count or the outcome tested one chosen row

- **Found by** the documents, and shown by an independent test of the privacy guards, by a model.
- **Symptom.** Under default terms, `count(*) ... WHERE id IN (7, -1) AND amount > x` gave 1 or 0.
- **Cause.** Only a key that was provably constant made a query detail.
- **Fix.** Every test of an identifier or a many-valued string is detail, as is an equality of a many-valued number with a constant other than 0, and a join of either with constant rows. A query's text can no longer name a row by its key.
- **What the output implies.** The recipient can still list the row in its own table, or know it by its categories. Take any filter that keeps that row and 1,000 others whose results it knows: the count is 1,000 or 1,001.
  Both are counts of many rows, and exact answers must differ, so no guard closes this. To withhold an empty answer like one of a single row would hide only the case without other rows, and would withhold every harmless count of 0.
  `approve` now says that the recipient can learn this.
- **Why the remainder has no fix.** Take `SELECT currency, count(*) FROM loans GROUP BY 1`, and two inputs with thousands of loans per currency that differ in the currency of one loan. It is the plainest count by a category, so it must run on both, and its answers must equal the two references, which differ.
  A recipient that knows the other rows therefore learns that loan's currency, whatever the guard does. Each option gives up one of those premises, or does not help:

| Option | Verdict |
| --- | --- |
| Make every join with the recipient's table detail | The example has no join. Totals by the sector in the office's register would be refused |
| Require 10 or 100 customers per cell | The example has thousands |
| Withhold empty cells like those of one row | The outcome then tells one row from two, instead of none from one. Some pair of adjacent inputs always lies on both sides of the threshold |
| Round the counts, or add noise | They no longer equal the reference. An owner can require rounding in the SQL |

- **Tests.** `guarded_values.outcome_tests_chosen_row`, `AggregateGuardTest.NoConditionTestsAKey`, `protected_detail.approve_states_what_an_answer_implies`.
- **Cost.** A filter on a key, or on a string with over 256 values, needs `--allow-detail`.
