# Bug 966: a query on answer tables asks other organizations for a policy

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** After a changed federation file and the loss of the recipient's disk, a query waited while the other coordinators were down. The request also showed them that a query ran. A fix of bug 902 caused it, and no release has it.
- **Cause.** `ReportIndex::LoadPolicy` called `FindEarlierPolicy`, which asks other coordinators.
- **Fix.** It searches only the log and the coordinator's own files, and otherwise uses the current policy.
- **Cost.** None remains: the coordinator fetches a missing policy at its start, and until it has it, a column that may be a `FLOAT` or an `INTERVAL` raises an error (bug 902).
- **Tests.** `earlier_policy_during_outage`.
