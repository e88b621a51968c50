# Bug 651: a PostgreSQL address gained `/32`

- **Found by** an independent test of the sources, by a model.
- **Symptom.** `192.0.2.1` was stored as `192.0.2.1/32`.
- **Cause.** The cast to text is not the type's output function.
- **Fix.** `concat` calls the output function. `char(n)` keeps the cast, which removes its padding, so that stored keys still match.
- **Test.** `test_infinite_and_ancient_dates_addresses_and_money_keep_their_values`.
- **Cost.** None.
