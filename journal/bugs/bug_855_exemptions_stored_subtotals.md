# Bug 855: exact CSV subtotals were stored again, and an earlier export was skipped again

- **Found by** an independent test of the CSV fixes, by a model.
- **Symptom.** With exit code 0, subtotals of repeated fees were stored if one other amount was larger, as were round or small subtotals named `All products`. An earlier export of up to 49 rows was skipped if they started like `Loan: 4711` or `# 4711`. No release has the fixes that caused it, but 0.3.0 misread most of these files too.
- **Cause.** The exemptions of [bug 831](bug_831_prices_and_names_as_totals.md) also covered true totals. The allow-list of [bug 798](bug_798_short_export_as_title.md) accepted any number of properties, with any number of values.
- **Fix.** All three exemptions are deleted. The limits of regularity apply beside the allow-list, and `#` before a digit starts no comment.
- **Test.** In `CsvTotalsTest`: `RefusesSmallOrRoundSubtotalsWhoseNameHasAll`, `RefusesASubtotalOfRepeatedFeesBesideALargerAmount`, `RefusesAFinalMeanAlsoIfAnotherRowHasIt`. `CsvLostRowsTest.RefusesAnEarlierExportWhoseRowsStartLikePropertiesOrComments`.
- **Cost.** Bug 831 is open again, and its three tests are replaced by their opposites. A title with twelve properties needs `--title-lines`.
