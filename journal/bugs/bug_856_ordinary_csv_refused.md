# Bug 856: ordinary CSV names, journals, notes and titles were refused

- **Found by** an independent test of the CSV fixes, by a model.
- **Symptom.** Files that 0.3.0 stored needed an option: a text such as `30-Day SOFR Average`, a journal with an ignored unsigned amount, notes of several lines as Python's `csv` writes them, and titles such as `Acme Bank, N.A.` above `As of December 31, 2026`.
- **Cause.** Four rules of the fixes of bugs 797 to 799 took ordinary data for a sign.
- **Fix.** ` Average` and ` Mittelwert` are no labels. In an ignored field only the sum of all other rows counts. A properly quoted value of the column refutes a few enclosed lines that resemble rows. A title may have an unknown key before each property, comments without a space after `#`, and dates with a comma.
- **Remaining.** A title with two consecutive unknown keys, or with a last one, has the bytes of a header and a row, and needs `--title-lines`. So do most French titles without colons. A column needs `--quote` if all of its values of several lines resemble rows.
- **Test.** `CsvTotalsTest.StoresNamesThatEndInAverage`, `StoresAJournalWithAnIgnoredUnsignedAmount`, `CsvLostRowsTest.StoresNotesAndAddressesBesideOtherValuesOfSeveralLines`, `SkipsATitleOfTextsCommentsAndProperties`.
- **Cost.** Parts of [bug 797](bug_797_subtotal_without_conclusive_sum.md) and [bug 799](bug_799_stray_quotes_around_few_rows.md) are open again.
