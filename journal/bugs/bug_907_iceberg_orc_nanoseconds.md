# Bug 907: the nanoseconds of an Iceberg table's ORC file were dropped

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `01:02:03.000004789` was stored as `01:02:03.000004`, with exit code 0. The year 9999 exited with 3, which advises a repetition. Release 0.3.0 truncates it too.
- **Cause.** Only the row count of an ORC file was checked, and PyIceberg casts to microseconds.
- **Fix.** `check_orc_file` reads each timestamp column, also a nested one, and refuses both as a user's error.
- **Test.** `test_iceberg_timestamp_of_an_orc_file_is_unchanged_or_refused`.
- **Cost.** Those columns are read twice.
