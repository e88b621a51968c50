# Bug 942: a party was replaced while its witness encrypted its files

- **Found by** an independent test of the fix of bug 915, by a model.
- **Symptom.** After `set-key`, a party with a standby coordinator had no active coordinator while its witness encrypted its segments, and the standby party replaced it for good.
- **Cause.** The witness started its voter only after the encryption, and restarted coordinators wait for that voter.
- **Fix.** A node encrypts `voter/` first. A witness then votes while it encrypts the other files.
- **Test.** `encrypting_witness`.
- **Cost.** The witness's voter restarts once, when the encryption ends.
