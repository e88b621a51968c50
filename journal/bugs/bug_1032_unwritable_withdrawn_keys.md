# Bug 1032: the mirror becomes current without a revocation if the active coordinator cannot replace its damaged file

- **Found by** an independent test of the fix of [bug 1011](bug_1011_repair_readmits_revoked_key.md), by a model.
- **Symptom.** The passive coordinator was down during a revocation, and the active one could neither read nor replace its file. The passive one served the revoked key after its takeover.
- **Cause.** The enforced keys were sent only through the active coordinator's file.
- **Fix.** `RestoreWithdrawnKeys` computes the file in memory, and sends it whether or not the own disk stores it.
- **Tests.** `lost_withdrawn_keys.unwritable_file`.
