# Bug 655: totals above the last rows were stored

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** A total below the header, a subtotal whose label was in an ignored column, and pandas' rounded `All` row doubled every sum.
- **Cause.** Only the last 8 rows were compared with sums. Elsewhere a few labels counted, and only in the schema's text columns.
- **Fix.** `csv_totals.cc` compares numbers with sums anywhere in the file. If a file has subtotals, its first one is the sum of all rows above it, and a grand total is the first number or an extreme. So each part keeps only the numbers that are as large as all above together, and those of the first 16 rows with a word such as Total or with an empty field, which are also compared with the rows up to the previous and the next such row.
  The evidence that is needed falls with the number of summands and rises with the number of rows that are tried. It is the number of equally round values per value that is as close to the sum. A text that ends in ` Total` refuses the file; in an ignored column, only beside an empty field, below a row of its group, or by its sum.
  `GroupTracker` follows exact subtotals above or below their groups through the first part of the file. What is not found is [bug 797](bug_797_subtotal_without_conclusive_sum.md).
- **Not chosen.** Without the column's common divisor and the number of tried rows, 0.7% of the columns of multiples of 500 were refused at every length. The weaker rule of the first row, applied to every row, refused 1.5% of those of 10 rows.
- **Failed attempts.** An independent test of the first fix, by a model, found three, and a test of the planner a fourth.
  1. `GROUP Total` counted only beside an empty field or below a row of its group, so files that 0.3.0 refused were stored. It counts in every column of the table again. `RefusesAGroupTotalLabelInAStoredColumnWhateverItsNumber`.
  2. Only the first subtotal was tried, so a first group of one or two rows hid all others. Any exact match now starts a group, and `Sub Total North` is a label. `RefusesSubtotalsAfterSmallGroups`.
  3. The odds used the common divisor of the whole column, so 9.99, 9.99, 9.99, 29.97 was refused. They now use that of the summands, and the frequency of the number among the first 512. `StoresRowsThatOnlyResembleATotal`, `StoresRepeatedPricesAndLargeIntegers`. The rest is [bug 831](bug_831_prices_and_names_as_totals.md).
  4. The relative tolerance of 1e-12 made a repeated integer of 19 digits the sum of its copy and all small numbers. An integer may now differ only by rounding. `StoresRepeatedPricesAndLargeIntegers`.
- **Test.** `CsvTotalsTest`.
- **Cost.** `tercet reference` on 3 million rows of 5 fields took 3.29, 3.30 and 3.08 s of CPU time, against 2.35, 2.51 and 2.20 s. Of 10,000 random columns each (`RarelyFindsATotalAmongRandomNumbers`), it refuses at most 1 with amounts in cents, and with small integers up to 0.34% at 5 or 10 rows, 0.18% at 20 and 0.06% at 200. These figures precede `GroupTracker`, whose cost was not measured. A journal without signs that has an entry of three or more debits and one credit may need `--total-row keep`, and so does a name such as `Seguro Total`.
