# Bug 928: `TIMESTAMPTZ` is evaluated in UTC after `SET TIME ZONE`

- **Found by** an independent test of the clients, by a model.
- **Symptom.** After `SET TIME ZONE 'Asia/Tokyo'`, the date of the instant `2026-12-31 20:00+00` was 2026-12-31, where PostgreSQL gives 2027-01-01.
- **Cause.** The setting counted as one that changes no result.
- **Fix.** In a session that has set another zone than UTC, a query that names a type with a time zone, or an operation that returns one, gets `0A000`.
- **Rejected.** Refusing the `SET`, or the startup parameter, would disconnect tools that send it unasked. `now()` and `current_date` stay in UTC, as release 0.3.0 documents.
- **Test.** `session_settings.time_zone`.
