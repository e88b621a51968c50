# Bug 718: `doctor` passed although the standby could not serve

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** The standby's certificate expired, and the takeover then left the organization without a coordinator.
- **Cause.** `doctor` only polled the passive coordinator, over an open connection.
- **Fix.** The passive coordinator loads its federation file and credentials, binds its port, and describes itself as a worker does. A member file that names a standby fails the check at a coordinator without voters.
- **Tests.** `standby_checks.doctor_checks_passive_coordinator` and `doctor_reports_missing_voters`.
- **Cost.** One more call in `doctor`.
