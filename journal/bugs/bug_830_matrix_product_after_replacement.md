# Bug 830 (open): an accepted matrix product fails after the replacement of the party that sees its key

**Found by** a review of the tests of bug 593, by a model.

**Symptom.** `visible_to` names only one computing party, and a self-join with more than 8,192 combinations of owners and domain values is accepted as a matrix product. If the standby party replaces that party, the query fails with "needs more than the limit of 8192 blocks". The batch's other queries have their answers.

**Cause.** A matrix product needs a computing party that sees the key. The new plan must form the pairs, and the compiler's limit on blocks, unlike the policy's limits (bug 737), still applies.

**Attempt.** The plan search finds no alternative, also with the default limits. Where it does find one for a similar query, the plan grows from 17 MB to 435 GB. A fix needs a matrix product on an index whose builder is no computing party; none was built.

**Tests.** `replanned_batch.matrix_product_keeps_its_answer`, an expected failure.
