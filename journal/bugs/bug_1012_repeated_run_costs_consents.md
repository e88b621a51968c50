# Bug 1012: each repetition of a run without an owner cost that owner another consent

- **Found by** an independent test of the fix of [bug 969](bug_969_nights_refused_after_absence.md), by a model, before any release had that fix.
- **Symptom.** One report ran three times `--without d` on the same snapshots. Three later nights with a changed watch list needed d's consent, instead of one.
- **Cause.** `HasConsentPerAbsence` counted runs, not answers.
- **Fix.** Runs with the same text, arguments, absent owners and snapshots count once, since they have one answer.
- **Tests.** `consent_counts.repeated_run_without_owner`; `single_run_without_owner` is the control.
