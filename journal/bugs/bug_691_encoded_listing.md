# Bug 691: a cast turned a plain listing into an aggregate

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** `SELECT DISTINCT id::VARCHAR, amount::VARCHAR` listed all rows under `--allow-detail`. `approve` did not call it detail, and said that rows per `id::VARCHAR` are "not by a key".
- **Cause.** Any function but a widening cast ended a column's identity in the check for listings, and the report read `keys` but not `unique`.
- **Fix.** Functions that keep values apart keep the identity (`lineage/exact_values.h`). A computed label is detail. The report names a `unique` key, and says of no detail query that its rows are not by a key.
- **Failed or rejected.** Treating every function as an encoding, but for a list of buckets, would refuse ordinary reports under every term. The list errs the other way, since such a query is detail anyway.
- **Tests.** `protected_detail.distinct_listing_under_detail_term`, `protected_detail.report_denies_grouping_by_key`, `ReleasePolicyTest.RefusesAListingOfEncodedValues`.
- **Cost.** No report of the nightly example or of a workload with hidden columns is refused.
