# Bug 1013: the manual understated the consents after a run without an owner

- **Found by** an independent test of the fix of [bug 969](bug_969_nights_refused_after_absence.md), by a model, before any release had that text.
- **Symptom.** `docs/approvals.md` promised one consent per run without d "while the others' rows stay the same". If another owner keeps its snapshot, each new argument of a template needs one, as in release 0.3.0.
- **Cause.** The exemption is in the rule on repeated deliveries. The rule on the same snapshots (`AddAbsenceObjections`) has none.
- **Fix.** The manual states both cases. The rules are unchanged.
- **Tests.** `consent_counts.owner_keeps_its_snapshot` and `owners_repeat_their_rows` assert the documented counts.
