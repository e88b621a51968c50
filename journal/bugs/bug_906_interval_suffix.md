# Bug 906: the text after the time of an INTERVAL was dropped

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `1:02:03:04`, `00:00:01,5` and `3 days 04:05:06 ago` were stored without their last part, with exit code 0. Release 0.3.0 does the same.
- **Cause.** DuckDB's cast stops after a time, and the check limited only the digits after a point.
- **Fix.** An allow-list, for CSV files and text columns alike: one number, or numbers with units that `ago` or one time may end.
- **Test.** `CsvConversionTest.ConvertsAllOfAnIntervalOrRefusesIt`.
- **Cost.** None.
