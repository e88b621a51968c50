# Bug 1036: ordinary sums of an unfinished batch of 0.3.0 failed after the upgrade

- **Found by** an independent test of the fix of [bug 1014](bug_1014_earlier_batch_cells.md), by a model. That fix caused it; it was in no release.
- **Symptom.** `sum(amount - paid - cost)`, `sum(amount + coalesce(undrawn, 0))` and `sum(amount - undrawn) FILTER (undrawn IS NOT NULL)` failed alone, each with a false reason.
- **Cause.** The subtotal `amount - paid` counted as a fifth value. `CheckComputedValue` descended into `coalesce`, and ignored the call's conditions.
- **Fix.** Each is admitted where its cells are complete:
  - If all sums only add and subtract distinct stored columns, and sums and columns are at most four values, the guard counts all their combinations, which include the subtotals. With a factor or a repeated column they would not: `sum(x - 2 * y - 3 * z), sum(y)` gives the total of `x - 3 * z`.
  - `coalesce(x, 0)` of a column removes no other term, and the combinations already count a NULL as 0.
  - Under `x IS NOT NULL` no summed row has a NULL, and that condition divides the cells of all sums.
- **Cost.** Up to 40 further combinations per such aggregate. Other expressions of a nullable column, such as `greatest(x, 0)` or `x + 2`, still fail alone, as bug 1014 records.
- **Test.** `AggregateGuardTest.AQueryThatFormat4AcceptedSumsThreeColumnsAndTermsWithoutNulls`.
