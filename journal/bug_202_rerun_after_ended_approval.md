# Bug 202: a rerun needs its approval and inputs under the running policy (open)

- **Found by** the review of the fix of bug 31, by a model.
- **Symptom.** A query that overflowed fails, with the cause, if a policy that was adopted while it ran ends its approval or adds an owner. So does one whose input is pruned while its recipient is down. No answer is wrong, and the outcome is final.
- **Cause.** The log takes a batch for finished at its commit. Only the recipient then sees the overflow, and by then the nodes may run the next policy.
- **Why it stays open.** A fix needs the recipient to acknowledge every batch in the log, so a recipient that is down would block policy changes and pruning. It was not implemented.
- **Test.** `batch_identity.rerun_after_ended_approval`, expected to fail.
