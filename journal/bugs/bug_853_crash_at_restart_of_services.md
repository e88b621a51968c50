# Bug 853: a coordinator without a standby could crash when its services restarted

- **Found by** an independent test of the fix of [bug 781](bug_781_former_standby.md), by a model. No release has it.
- **Symptom.** On a loaded machine, a coordinator with an empty disk ended with SIGSEGV while it restarted with a voted policy.
- **Cause.** One background loop reads the list of all loops. The shutdown freed the earlier list nodes before it joined that loop's thread.
- **Fix.** The shutdown joins every thread, and then clears the list.
- **Test.** `ServiceLoopsTest.LastIterationFindsThePendingRecoveryDuringTheJoin`.
