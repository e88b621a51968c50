# Bug 842: a confirmed revocation had no effect after a restore with a slow clock

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** An owner's coordinator was restored from a backup that lacked its last approval, with a clock 55 s behind, while the sequencer was down. `revoke` succeeded, and the query was released afterwards.
- **Cause.** The log skips a deposit that an approval outranks by its start time. The check of bug 756 saw only the coordinator's own, outdated log.
- **Fix.** Each holder of a deposit checks the entries that the author has not seen, and refuses if they have an approval by the author, for that recipient, with a later start time. All three parties have synced a committed approval, so one lost disk cannot hide it. `revoke` then fails, and names the clock. Letting every deposit win would have changed a rule of the log for entries that are already written.
- **Tests.** `DepositsTest.IsNotConfirmedIfAnUnseenApprovalOutranksIt`. `LaterApprovalOfOneQueryLeavesTheOtherRevoked` now deposits with the log's index, since the holders refuse its earlier record.
- **Cost.** Such a `revoke` must be repeated once the clock is right or has passed the approval's time. The holders do not compare the queries.
