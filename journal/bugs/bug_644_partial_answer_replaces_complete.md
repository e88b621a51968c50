# Bug 644: a partial answer replaced a complete one in an answer table

- **Found by** an independent test of the admitted limits, by a model.
- **Symptom.** After a rerun with `--without`, the table had 110 for 1110.
- **Cause.** `CollectRuns` kept the last released run.
- **Fix.** `IsPartOf` skips a run that omits a further owner and reads only rows that the earlier one read. Purging the skipped run leaves the complete answer.
- **Rejected.** Never replacing a complete answer: the table would keep figures that an owner has corrected.
- **Test.** `punctual_owners.partial_answer_beside_complete_one`.
- **Cost.** None. Nothing is stored for the tables, so the upgrade restores a complete answer that is not purged.
