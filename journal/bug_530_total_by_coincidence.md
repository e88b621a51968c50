# Bug 530: `--total-row skip` silently skipped a row that was a sum by chance

- **Found by** an independent test of the fix of bug 479, by a model.
- **Symptom.** The real row `,,5` after `1,a,5` was not stored.
- **Cause.** It has exactly the bytes of the total that the option announces, and that bug 479 requires to be skipped.
- **Fix.** The reading stays, since the user has stated it. A warning names the line if it is a valid row and follows at most two rows, or has a name and a weak sum.
- **Tests.** `CsvConversionTest.WarnsOfASkippedTotalThatMayBeACoincidence`.
- **Cost.** An inspection's response has a new field.
