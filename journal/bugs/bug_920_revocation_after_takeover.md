# Bug 920: a revoked key worked again after a takeover

- **Found by** an independent test of operations, by a model.
- **Symptom.** The member file of `init --revoke` had not reached the standby's machine. The active coordinator refused the key, and after a takeover the standby accepted it.
- **Cause.** Each coordinator took the revocations and CAs from its own machine's files, which the mirror does not copy.
- **Fix.** A coordinator with a standby stores the revocations and retired CAs that it runs with in `withdrawn_keys/`, which is mirrored, and adds the stored ones at each start. A standby with a member's retired CA therefore also serves, under the new one. If the outdated machine wins the first election, nobody has enforced the revocation yet; `doctor` then fails, since the passive coordinator has a revocation that the active one lacks.
- **Tests.** `standby_checks.revocation_outlasts_takeover` and `standby_checks.doctor_compares_passive_files`.
- **Cost.** With a standby, restoring an earlier member file no longer undoes a revocation or a rotation: `withdrawn_keys/` must also be deleted at both coordinators.
