# Bug 707: a superseded coordinator served purged answers

- **Found by** an independent test of the core under load and faults, by a model.
- **Symptom.** A paused coordinator resumed after a takeover and a purge, and answered its open PostgreSQL sessions from its old state.
- **Cause.** Only the connections between nodes checked the lease.
- **Fix.** A PostgreSQL connection checks it before each write, which also covers cursors and cached tables. The web page and `/readyz` check it with the readiness.
- **Tests.** `standby_checks.superseded_coordinator_answers_no_session`.
- **Cost.** Sessions also end if the lease lapses and is then renewed.
