# Bug 910: `doctor` passed although the standby had outdated files

- **Found by** an independent test of operations, by a model.
- **Symptom.** The passive coordinator's machine kept a replaced federation file, or a member's earlier CA. `doctor` said that it could take over. After the takeover, every batch waited.
- **Cause.** The check compared the passive node's policy hash with itself, since a takeover adopts the log's votes. Replaced files and member files are not in the log.
- **Fix.** The passive coordinator sends what it would read at a takeover. The active one applies the functions of a start to that, `ListSelectedPolicies` and `MergeLocalOrganizations`, and compares the policy, the CAs, the addresses and the revocations with its own.
- **Test.** `standby_checks.doctor_compares_passive_files`.
- **Cost.** One more call for each `doctor`. It also fails while the passive machine has new files that the active coordinator has yet to restart with.
