# Bug 935: the fraction of an INTERVAL's unit was truncated

- **Found by** an independent test of the fix of [bug 906](bug_906_interval_suffix.md), by a model.
- **Symptom.** `0.08 years` was stored as 0, `0.25 months` as 7 days and `1.2345 ms` as 1,234 microseconds, with exit code 0. Release 0.3.0 does the same.
- **Cause.** The allow-list had six fractional digits for every unit, but DuckDB's cast truncates years to months, months to days, and the others to microseconds.
- **Fix.** Each unit has the fractions that the cast keeps whole (`GetIntervalPartPattern`). For 50 spellings of units and all fractions of five digits, the pattern matches exactly the texts that DuckDB 1.5.1 converts without loss.
- **Test.** `CsvConversionTest.ConvertsAFractionalIntervalUnitExactlyOrRefusesIt`.
- **Cost.** None.
