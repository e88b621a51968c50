# Bug 1010: `doctor` passed although corrupt withdrawn keys prevented a takeover

- **Found by** an independent test of the fix of [bug 983](bug_983_corrupt_withdrawn_keys.md), by a model, before any release had that fix.
- **Symptom.** The passive coordinator's `withdrawn_keys/NAME.value` was corrupt. `doctor` said "can take over", and the takeover failed.
- **Cause.** That fix made the file a condition of the start, but `CheckTakeover` compared only the ledger and its registry.
- **Fix.** It also compares `withdrawn_keys/` and `former_member_keys/`. A difference fails `doctor` and starts the repair. Two equally damaged copies fail it with a remedy.
- **Tests.** `corrupt_withdrawn_keys.takeover_with_corrupt_passive_file` and `doctor_reports_two_corrupt_files`.
