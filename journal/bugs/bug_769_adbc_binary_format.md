# Bug 769: kind `adbc` stored PostgreSQL's binary format

- **Found by** an independent test of the clients and sources, by a model.
- **Symptom.** Each `jsonb` value started with the byte 1, and addresses were raw bytes.
- **Cause.** The driver returns unknown types as binary, which a VARCHAR accepts.
- **Fix.** That kind reads a PostgreSQL server with the code of kind `postgresql`, in which the server prints such types.
- **Test.** `test_numeric_converts_by_its_value`, `test_infinite_and_ancient_dates_addresses_and_money_keep_their_values`.
- **Cost.** None.
