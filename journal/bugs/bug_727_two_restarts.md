# Bug 727: two restarts prevent the replacement of a lost party (open)

- **Found by** an independent test of the documented limits, by a model.
- **Symptom.** A party is lost, and two of the three remaining coordinators restart before the timeout. The log then waits for the lost party.
- **Cause.** An epoch needs two replicas that have reconciled since their start. A replica cannot tell its intact disk from a restored one, and two restored disks could fork the log (`NO_RESTART_LIMIT` in `log_replacement.pml`).
- **Fix.** None yet, and none was built. A stored flag would return with a backup. A restarted replica could instead reconcile from the two that have not restarted. That changes the protocol, needs the model first, and does not cover simultaneous restarts.
- **Tests.** `standby_party.two_restarts_before_replacement` is expected to fail.
