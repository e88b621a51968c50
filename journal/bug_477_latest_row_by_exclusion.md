# Bug 477: two phrasings of the latest row per key pass (open)

**Found by** models that tested and reviewed the fixes of bugs 370 and 449.

**Symptom.** `NOT EXISTS (a later row AND later.amount > 0)` releases each customer's latest loan if all amounts are positive. So does `id NOT IN (the rows that have a later one)`.

**Cause.** The first has the text of a total up to each customer's first default; only the rows tell them apart. In the second, the inequality belongs to an inner join, which the check does not relate to the outer exclusion.

**Failed attempt.** Refusing the first form refused those ordinary totals (bug 449). No fix of the second was tried.

**Tests.** `latest_row_per_key.no_later_row_under_true_condition` and `exclusion_of_earlier_rows`, expected to fail.
