# Bug 780: `audit` reports a loss that the mirror has repaired (open)

- **Found by** an independent test of the election's fixes, by a model.
- **Symptom.** The active coordinator starts with a damaged ledger or registry, which the mirror repairs later. `audit` lacks the repaired rows until the next start, and reports a lost disk for good. No line is lost.
- **Cause.** The services read both files before the repair. `EgressLedger` never reloads its content, and `LedgerRegistry` never withdraws a loss.
- **Fix.** None has been tried. The repair could precede the services, and a later one could reload both.
- **Tests.** `standby_damage.repaired_ledger_is_audited` and `corrupt_ledger_registry_is_repaired`, expected to fail.
