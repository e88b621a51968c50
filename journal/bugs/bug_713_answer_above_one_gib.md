# Bug 713: an answer above 1 GiB was released, and `fetch` could never return it

**Found by** an independent test of capacity, by a model: 1.8 MB of shares gave a stored answer of 1.13 GB.

**Cause.** Admission assumed that an answer is no larger than its shares. `fetch` returns it as one message, of at most 1 GiB.

**Fix.** The bound on decoded bytes of [bug 710](bug_710_oversized_answer.md) refuses the query. An answer of that size that 0.3.0 has stored stays unfetchable; its query must run again in a smaller form.

**Tests.** `oversized_queries.answer_with_long_public_strings`. `AnswerPackerTest.PacksAnAnswerAtTheLimit` checks the bound against the stored form.
