# Bug 782: a short truncation of the active ledger damaged the mirror

- **Found by** an independent test of the election's fixes, by a model.
- **Symptom.** The running coordinator's ledger lost 20 bytes, and both copies then had a corrupt line.
- **Cause.** The next append hid the truncation, so the sender omitted the start of its line.
- **Fix.** The size is checked before each append. A smaller one ends the session, and the next repairs the file.
- **Tests.** `standby_damage.short_truncation_does_not_damage_mirror`.
- **Cost.** Two reads of the size for each append.
