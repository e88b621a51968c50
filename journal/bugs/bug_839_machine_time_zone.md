# Bug 839: a PostgreSQL statement depended on the time zone of the coordinator's machine

- **Found by** an independent test of the clients, by a model.
- **Symptom.** In Berlin, `business_date >= $1::TIMESTAMPTZ` with midnight in UTC dropped that date from an answer table.
- **Cause.** DuckDB takes the machine's time zone, and only the importer refuses types with one.
- **Fix.** The databases of local statements and of answer tables set `TimeZone` to UTC.
- **Test.** `machine_time_zone.coordinator_west_of_utc`.
- **Cost.** None.
