# Bug 974: a GEOMETRY of DuckDB was stored in its binary encoding

- **Found by** a lead of an independent test of deliveries, by a model.
- **Symptom.** `snapshot add --source` stored `POINT (0 0)` in a VARCHAR as 21 bytes of WKB, with exit code 0.
- **Cause.** DuckDB's ADBC driver returns the type as binary values, and the connector's list of such types lacked it.
- **Fix.** It is refused like BIT, also with a coordinate system or inside a nested type. The message names the cast.
- **Test.** `test_duckdb_type_is_converted_or_a_user_error`.
- **Cost.** A BLOB column of WKB needs `ST_AsWKB` in a view.
