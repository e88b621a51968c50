# Bug 780: `audit` reported a loss that the mirror had repaired

- **Found by** an independent test of the election's fixes, by a model.
- **Symptom.** The active coordinator starts with a damaged or deleted ledger, or a damaged registry, which the mirror repairs later. `audit` lacked the repaired rows until the next start, and reported a lost disk for good.
- **Cause.** The services read both files before the repair. `EgressLedger` never reloaded its content. `LedgerRegistry` stored the loss at once, and so also replaced a corrupt registry, whose intact copy the mirror then overwrote.
- **Rejected.** A repair before the services' start needs the passive coordinator, which may be down for days.
- **Fix.** Until the mirror has compared the files in this term, a loss of the coordinator's own ledger is reported but not stored, and a corrupt registry stays. The ledger is read again after each repair, and the loss is judged again after the comparison.
- **Tests.** `standby_damage.repaired_ledger_is_audited`, `deleted_ledger_is_audited` and `corrupt_ledger_registry_is_repaired`.
- **Cost.** While the passive coordinator stays down, each restart extends such a loss to the latest batch. A loss that an earlier release has stored stays.
