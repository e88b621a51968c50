# Bug 206 (open): a large correlated IN, ANY or ALL fails on a row that matches no outer row

- **Found by** a test of the fix of bug 198, by a model. It is the rest of bug 71.
- **Symptom.** `k < ALL (SELECT amount * 100 FROM t WHERE t.k = r.k)` between owners fails as out of range if `amount * 100` overflows in a row whose key `r` lacks. It takes row bounds whose product exceeds 2^22. No wrong answer is released. A `CASE` around the operand avoids it.
- **Cause.** The comparison joins the correlation in the condition of a semi or anti join, whose operands owners evaluate on all rows.
- **Failed attempts.** A `CASE` on the correlation made the join quadratic (bug 198). Joining with the distinct outer values first had all four such queries on the example's manifests refused, which otherwise plan 127 GB to 2.0 TB.
- **Left to try.** The operand under `TRY`, and a second semi join that raises the error of a matched row, as `move_pair_filters` does for inner joins.
- **Test.** `correlated_operands.overflow_in_unmatched_row_under_all`, expected to fail.
