# Bug 218: a label joined to a row number passes the row-level check (open)

- **Found by** an independent test of the latest fixes, by a model.
- **Symptom.** Joining a row number per customer to `VALUES (1, 'L1'), ...`, and grouping by the customer and the label, released all 1,000 hidden amounts. `n <= k` against a series, and a `CASE` on the row number, pass too.
- **Cause.** By reading: `lineage/group_tracing.cc` counts a label with few values as the row number only if that very column equals it. Within a key's partition, few values identify every row.
- **Fix.** Not attempted yet.
- **Test.** `rank_labels.group_by_label_of_rank_within_key`, which is expected to fail.
