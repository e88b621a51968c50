# Bug 851: an owner's `fetch` kept the earlier file of a refused report that a view defines

- **Found by** an independent test of the fixes of the clients, by a model.
- **Symptom.** A report was `SELECT * FROM bank_totals`. After that view was dropped, `fetch` exited with 0 and left the previous night's file.
- **Cause.** The fix of bug 820 recognized an uncompiled feedback report by the recipient column in its text, and only the view named it.
- **Failed attempt.** Selecting each refused query of which the output directory had a file. A second independent test showed that this moved a bank's own answer of the same name away.
- **Fix.** An owner also selects a refused query without recipients if another batch of that recipient has a feedback report of that name in which the owner had a part.
- **Tests.** `stale_output_files.feedback_of_dropped_view` and `own_answer_beside_refused_query`.
- **Cost.** An owner's `fetch` of a batch with such a refusal lists all batches.
