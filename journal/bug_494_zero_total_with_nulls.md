# Bug 494: a labelled total of zero is stored if another row has NULL in the same column (open)

- **Found by** an independent test of the fix of bug 481, by a model. `c6e175e` has it too.
- **Symptom.** A balanced ledger of 100 rows that ends with `Report Total,,0.00` has 101 rows, also with `--total-row skip`. Sums are right.
- **Cause.** A label of several words may be a name. `FindSums` therefore takes such a row for a total of zero only if it is the only row with NULL in some column.
- **Attempts.** None yet. Accepting any NULL in that row is the next one; it must not skip a real last row such as `Total Energies,,0.00`.
- **Tests.** `zero_total_with_nulls.null_memo*`, expected to fail.
