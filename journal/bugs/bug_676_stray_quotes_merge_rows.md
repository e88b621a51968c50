# Bug 676: two stray quotes merged 200 rows into one value

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** 21 of 220 rows were stored.
- **Cause.** Every enclosed line had to be a perfect row, so the more rows were enclosed, the likelier the quote counted as certain, and it then refuted the sign for its whole column.
- **Fix.** `csv_quotes.cc` counts the lines that could be rows. Three that are most of the value, or five with valid numbers or dates, refuse the file whatever the other lines and values are. A space refutes the sign only if every separator of the value has one.
- **Not chosen.** Refusing regardless of the first line, the last line and the line breaks: that refused two existing tests' files, in which every row has such a value. Two values of that irregular kind now show that the exporter quotes.
- **Failed attempt.** An independent test of that fix, by a model, stored 54 of 160 rows with two such pairs of quotes. Five enclosed rows with valid numbers or dates now refuse the file unless each of its rows has several lines (`RefusesTwoPairsOfStrayQuotesAroundTypedRows`). The fix of [bug 799](bug_799_stray_quotes_around_few_rows.md) covers fewer rows.
- **Test.** `CsvLostRowsTest.RefusesStrayQuotesAroundRowsOfWhichSomeAreIrregular`, `RefusesAStrayQuoteInARowWithASurplusField`.
- **Cost.** A file with such a value needs `--quote`.
