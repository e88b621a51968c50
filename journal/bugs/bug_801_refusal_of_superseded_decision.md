# Bug 801: a report stays refused for an omission that its batch does not make

- **Found by** an independent check of clients' histories, by a model. No release has it.
- **Symptom.** An owner delivers while the batch is compiled. The batch reads that owner, but a feedback report is refused as if it were omitted (bug 735).
- **Cause.** The decision on late owners is repeated without the refused queries, and the refusals of the first decision were kept.
- **Fix.** The admission starts again once fewer deliveries are missing. Comparing the versions instead could repeat without end while an owner keeps adding snapshots.
- **Test.** `feedback_below_owner_minimum.delivery_during_admission`.
- **Cost.** One more compilation per delivery that overlaps the admission of a batch with a refused query.
