# Bug 908: an accepted matrix product failed if its batch omitted the replaced party

**Found by** a review of the fix of [bug 830](bug_830_matrix_product_after_replacement.md), by a model.

**Symptom.** As in bug 830, but the batch runs `--without` the computing party that alone sees the key, and that party is then replaced. The query failed with "needs more than the limit of 8192 blocks". So did one whose key an organization that is no party sees too.

**Cause.** An absent owner builds an index only while it is a computing party, and the replaced party comes last (`FindIndexBuilder`). No other organization can route the tiles.

**Fix.** If the new plan refuses a query, `ReplanBatch` compiles the batch again with the replaced party in its earlier rank. It logs that plan, with `keeps_replaced_builder`, only if it refuses fewer queries. New batches are planned as before.

**Cost.** In such a batch, every query whose index the replaced party now builds waits for it, also one that had another plan. The queries of a batch share their indexes, so the choice is not made per query.

**Changed tests.** `replanned_batch.refused_query_fails_alone` expected this bug's refusal, and is replaced by `matrix_product_with_second_viewer`. [Bug 593](bug_593_replanned_query_fails_batch.md) has another case.

**Tests.** `replanned_batch.matrix_product_without_replaced_party` and `matrix_product_with_second_viewer`.
