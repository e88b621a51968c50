# Bug 686: a name or a filter gave each bank's total per customer

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** `GROUP BY name, bank` over a join with the office's register gave 900 exposures under default terms. `WHERE borrower IN (77, -1)` gave one.
- **Cause.** A group was detail only if the declarations proved that it determined a key, which fails open, and the guard counted rows.
- **Fix.** A cell needs two values of each identifier in `keys` and `unique`, and of a join key that can be one. A group by, or a test of, an identifier or a many-valued string is detail.
- **Failed or rejected.** The first version compared the extremes of string keys themselves, which cost 9.6 GB for a report of 0.38 GB. Those of a 32-bit hash cost 2.9 GB.
- **Tests.** `guarded_values.total_per_customer_name`, `guarded_values.filter_selects_one_customer`, `AggregateGuardTest.AGroupNeedsTwoCustomers`.
- **Cost.** See [the allow-list](../guard_allow_list.md#cost).
