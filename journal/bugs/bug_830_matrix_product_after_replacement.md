# Bug 830: an accepted matrix product failed after the replacement of the party that sees its key

**Found by** a review of the tests of bug 593, by a model.

**Symptom.** `visible_to` names only one computing party, and a self-join with more than 8,192 combinations of owners and domain values is accepted as a matrix product. If the standby party replaces that party, the query fails with "needs more than the limit of 8192 blocks".

**Cause.** Only a computing party could route the tiles of a matrix product, so the new plan had to form the pairs.

**Failed attempt.** The plan search finds no alternative. Where it does find one for a similar query, the plan grows from 17 MB to 435 GB.

**Fix.** The replaced party still builds the hybrid index, and now also shares the two permutations of the tiles (`MakeTileSupplier`). They follow from the keys that it has anyway. Plans without a replacement are unchanged.

**Cost.** The query waits for the replaced party, as does every query whose index only that party may build. See also [bug 908](bug_908_matrix_product_without_replaced_party.md).

**Changed tests.** The setup in `replanned_batch` polls for the other query's answer, since `fetch --wait` waits for the whole batch.

**Tests.** `replanned_batch.matrix_product_keeps_its_answer`, `matrix_product_across_owners` and `MatrixAggregateTest.ReplacedPartySuppliesTheRouting`.
