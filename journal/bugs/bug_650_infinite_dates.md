# Bug 650: the date `infinity` overflowed or was refused

- **Found by** an independent test of the sources, by a model.
- **Symptom.** Kind `adbc` stored it as 5877612 BC. Kind `postgresql` and the CSV reader refused it.
- **Cause.** The driver adds the epoch's offset without a check. The text conversions had no such spelling.
- **Fix.** Kind `adbc` reads a PostgreSQL server with the code of kind `postgresql`. Text and CSV accept `infinity` and `-infinity`. The server prints BC dates, intervals and `money` in DuckDB's spelling, unless the column is a VARCHAR.
- **Test.** `test_infinite_and_ancient_dates_addresses_and_money_keep_their_values`, `CsvConversionTest.ReadsInfiniteDates`.
- **Cost.** Kind `adbc` refuses PostgreSQL's arrays of dates and timestamps for a list column, since the driver would overflow in them too.
