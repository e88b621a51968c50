# Bug 656: `%T %p` ignored AM and PM

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** 13:02:03 was stored as 01:02:03. `%-H` and `%-I` had the same fault.
- **Cause.** The format was searched for the literal texts `%H` and `%I`.
- **Fix.** `%T` is expanded, and one function finds a specifier with or without its flag. A format with two hours is refused.
- **Test.** `CsvConversionTest.AppliesTheMeridiemToEverySpecifierOfTheHour`.
- **Cost.** None.
