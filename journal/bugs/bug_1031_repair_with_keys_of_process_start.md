# Bug 1031: in a later term, the repair of withdrawn keys restores only those of the process's start

- **Found by** an independent test of the fix of [bug 1011](bug_1011_repair_readmits_revoked_key.md), by a model.
- **Symptom.** The passive coordinator was down. The active one read a revocation at a new term, its file was corrupted, and its services failed in the next term. The passive one served the revoked key after the handover.
- **Cause.** The enforced keys lasted for one term, and the next began with the federation file of the process's start.
- **Fix.** The enforced keys accumulate for the life of the process, and each term's `MirrorSender` gets them.
- **Tests.** `lost_withdrawn_keys.corrupt_file_in_later_term`.
