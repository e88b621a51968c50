# Bug 986: a backfill on an owner's changed rows was refused as a run on the same rows

- **Found by** a review of the fix of bug 943, by a model, before any release had that fix.
- **Symptom.** The owners deliver several business dates, and only d's rows change. After the first date has run without d, a later date with another argument is refused, although the same runs are accepted if d delivers night by night.
- **Cause.** `HasNewPart` took a part that the earlier run lacked for new only if its rows were first delivered after that run.
- **Fix.** They are also new if all their earlier deliveries are for later business dates than that run's. That permits only the answers that deliveries in the order of the nights permit.
- **By design.** Rows that d had delivered for that date or an earlier one are no change, so the other owners must still consent.
- **Tests.** `nights_after_absence.backfill_on_changed_rows`; `backfill_on_repeated_rows` is the control.
