# Bug 1011: the repair of withdrawn keys from an earlier copy readmitted a revoked key

- **Found by** an independent test of the fix of [bug 983](bug_983_corrupt_withdrawn_keys.md), by a model.
- **Symptom.** The passive coordinator was down during a second revocation, and the active one's `withdrawn_keys/NAME.value` was then corrupted. After the passive one's return and takeover, it served the revoked key.
- **Cause.** The mirror replaced the damaged file with the passive coordinator's intact but earlier copy. The enforced keys were stored only at a start.
- **Fix.** After such a repair, `RestoreEnforcedKeys` adds the keys that the active coordinator runs with, and sends the file before the mirror becomes current.
- **Later.** Bugs [1029](bug_1029_former_keys_from_earlier_copy.md) to [1032](bug_1032_unwritable_withdrawn_keys.md) were gaps in this fix, which `RestoreWithdrawnKeys` replaces.
- **Tests.** `corrupt_withdrawn_keys.repair_from_earlier_copy`; `catch_up_from_intact_file` is the control.
