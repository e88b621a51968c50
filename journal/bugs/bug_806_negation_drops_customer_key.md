# Bug 806: `NOT EXISTS` and unmatched rows of a left join selected one customer

- **Found by** an independent test of the guard's cells, by a model.
- **Symptom.** `NOT EXISTS (... branch <> 'Bern')` on the recipient's accounts gave the total of Bern's only customer.
- **Cause.** The fixes of bugs 789 and 793 counted the customers of matched rows only.
- **Fix.** A left join or anti join is detail if it filters a private table with another identifier in `keys`. A row that the table itself lacks has no declared customer, and is counted by its own key.
- **Tests.** `guarded_lookups_and_counts.anti_join_drops_customer_key` and `left_join_drops_customer_key`.
- **Cost.** Those queries need `--allow-detail`.
