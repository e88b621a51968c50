# Bug 890: an integer in a text column was rounded into a DOUBLE

- **Found by** a review of the fix of [bug 764](bug_764_postgresql_numeric_as_text.md), by a model.
- **Symptom.** The text `9007199254740993` of a Parquet file or an external source was stored as 9007199254740992, although the same BIGINT is refused, and docs/snapshots.md promises an exact conversion of another type.
- **Cause.** The check of a text for a DOUBLE or FLOAT covered only its spelling and range.
- **Fix.** An integer text must have all digits of the stored value, or its shortest digits followed by zeros, as JavaScript prints it.
- **Not changed.** A text with a fraction or an exponent means the nearest value, since exporters print a DOUBLE with any number of digits. So does every number of a CSV file: its text is the spelling of the schema's type, not another type, and DuckDB reads it alike. docs/feeds.md now says so.
- **Test.** `ParquetSourceReaderTest.RefusesAnIntegerTextThatAFloatingPointTypeWouldRound`.
- **Cost.** One more cast per value of such a column.
