# Bug 1014: an unfinished batch of 0.3.0 released single values after the upgrade

- **Found by** an independent test of the guard, by a model. It was in no release.
- **Symptom.** A batch that 0.3.0 had accepted under default terms finished after the upgrade, and `sum(amount + 2 * fee), sum(amount), sum(fee)` showed the amount of the only loan without a fee.
  So did `avg(abs(amount - 100000)), avg(amount), count(*)` for the only large loan; 0.3.0 withholds both. Five sums showed one row's `amount - paid - due`.
- **Cause.** `ListEarlierCells` had no cell for a NULL that removes the other terms of a row, or for the sign under `abs`, and combined only pairs of more than four values.
- **Fix.** An allow-list: at most four summed values of one table, each a column, or arithmetic, `CASE`, `coalesce`, `greatest` and `least` of terms without NULLs. Any other query fails alone.
  The guard also counts the cells of NULL counts and of columns within functions, both sides of a limit of `greatest` or `least`, and tests summed flags against the counts.
- **Cost.** Such a query of an unfinished batch needs a new run with `--allow-detail`, also if it is harmless.
- **Tests.** `AggregateGuardTest.AQueryThatFormat4AcceptedFailsIfItsCellsAreIncomplete`. Three queries of `AQueryThatFormat4AcceptedKeepsItsAnswer` that were withheld now fail alone.
