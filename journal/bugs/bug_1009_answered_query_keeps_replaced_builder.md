# Bug 1009: an answered query made the rest of its batch wait for the replaced party

- **Found by** an independent test of the fix of [bug 908](bug_908_matrix_product_without_replaced_party.md), by a model, before any release had that fix.
- **Symptom.** A batch's matrix product was released, and a party was then replaced. A pending query waited for that party, although another organization could build its index.
- **Cause.** `ReplanBatch` counted the refusals of all planned queries, and so set `keeps_replaced_builder` for one that had an outcome.
- **Fix.** It counts only pending queries.
- **Tests.** `replanned_batch.pending_query_after_answered_matrix_product`; `pending_query_after_other_answer` is the control.
