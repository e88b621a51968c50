# Bug 908 (open): an accepted matrix product fails if its batch omits the replaced party

**Found by** a review of the fix of [bug 830](bug_830_matrix_product_after_replacement.md), by a model.

**Symptom.** As in bug 830, but the batch runs `--without` the computing party that alone sees the key, and that party is then replaced. The query fails with "needs more than the limit of 8192 blocks". The batch's other queries have their answers.

**Cause.** An absent owner builds an index only while it is a computing party (`FindIndexBuilder`).

**Not built.** Letting it build indexes for the whole batch would make queries that finish on the oblivious index wait for a party that may never return. A fix needs that choice per query, for those that are refused otherwise.

**Test.** `replanned_batch.matrix_product_without_replaced_party`, an expected failure.
