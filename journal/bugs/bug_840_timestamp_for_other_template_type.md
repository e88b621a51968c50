# Bug 840: a TIMESTAMP parameter matched a template that gave it another meaning

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `trade_date = $1` with 06:00 counted that day's rows under a `VARCHAR` template. `time_bucket(INTERVAL 5 HOUR, $1)` with a midnight used the overload for dates under a `DATE` template.
- **Cause.** `PlanOutline` treated `DATE` and `TIMESTAMP` as one type everywhere.
- **Fix.** They are one type only in comparisons and an allow-list of functions. A constant that keeps a time of day differs from one that does not.
- **Test.** `approved_text_variants.timestamp_for_other_type`.
- **Cost.** Such a statement is refused as not approved.
