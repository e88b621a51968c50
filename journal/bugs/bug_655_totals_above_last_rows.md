# Bug 655: totals above the last rows were stored

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** A total below the header, a subtotal whose label was in an ignored column, and pandas' rounded `All` row doubled every sum.
- **Cause.** Only the last 8 rows were compared with sums. Elsewhere a few labels counted, and only in the schema's text columns.
- **Fix.** `csv_totals.cc` compares numbers with sums anywhere in the file. If a file has subtotals, its first one is the sum of all rows above it, and a grand total is the first number or an extreme. So each part keeps only the numbers that are as large as all above together, and those of the first 16 rows with a word such as Total or with an empty field, which are also compared with the rows up to the previous and the next such row.
  The evidence that is needed falls with the number of summands and rises with the number of rows that are tried. It is the number of equally round values per value that is as close to the sum. A name that ends in ` Total` now refuses a file only beside an empty field, below a row of its group, or by its sum.
  The first number is also compared with the running sum of those below it. Not found: a subtotal without any mark whose numbers cancel or are few and small, or that stands above its group and is rounded or has a group of more than 2 MB; and a total whose numbers are all in ignored columns.
- **Not chosen.** Without the column's common divisor and the number of tried rows, 0.7% of the columns of multiples of 500 were refused at every length. The weaker rule of the first row, applied to every row, refused 1.5% of those of 10 rows.
- **Test.** `CsvTotalsTest`.
- **Cost.** `tercet reference` on 3 million rows of 5 fields took 3.29, 3.30 and 3.08 s of CPU time, against 2.35, 2.51 and 2.20 s. Of 10,000 random columns each (`RarelyFindsATotalAmongRandomNumbers`), it refuses at most 1 with amounts in cents, and with small integers up to 0.34% at 5 or 10 rows, 0.18% at 20 and 0.06% at 200. A journal without signs whose first entry has three or more debits and one credit needs `--total-row keep`.
