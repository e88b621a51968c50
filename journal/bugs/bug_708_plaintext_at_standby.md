# Bug 708: a standby without the key stored answers in plaintext

- **Found by** an independent test of the documented and suspected limits, by a model.
- **Symptom.** A replaced machine without `data_key.toml` received the decrypted files of an encrypting coordinator.
- **Cause.** Only `doctor` read whether the passive coordinator encrypts.
- **Fix.** The session ends before the first file.
- **Tests.** `standby_disks.passive_coordinator_without_key`.
- **Cost.** Such a standby cannot take over until it has the key.
