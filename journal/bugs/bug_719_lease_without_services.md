# Bug 719: a coordinator that could not restart its services kept the lease

- **Found by** an independent test of the documented and suspected limits, by a model.
- **Symptom.** After a policy change, the active coordinator logged `restart_failed` each second, and the intact standby never took over.
- **Cause.** The lease was renewed whether or not the services ran.
- **Fix.** After three failures it resigns, as after a [failed takeover](bug_716_failed_takeover.md).
- **Tests.** `standby_disks.restart_that_keeps_failing`.
- **Cost.** None.
