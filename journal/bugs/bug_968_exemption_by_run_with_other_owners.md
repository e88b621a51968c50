# Bug 968: a night with a late owner's rows permitted a second answer on the same rows of the others

- **Found by** an independent test of the fix of [bug 943](bug_943_other_owners_on_equal_rows.md), by a model, before any release had that fix.
- **Symptom.** b and c deliver the same rows each night. A report runs without the late owner d, then with d and another watch list or argument, and then with that list without d. The first and third answers differ by one borrower.
- **Cause.** `FindExposedChange` exempted a run if any run on the same rows had its arguments and controlled tables, although d's rows had hidden the change in that one.
- **Fix.** Such a run exempts only if each run with other arguments or tables has the same differences in its set of parts (`HasClosestMatch`). The refusal names the latest run that differs.
- **Cost.** The third night needs the consent of b and c, as it does without the second.
- **Tests.** `repeated_rows_between_omissions.argument_after_complete_night` and `list_after_complete_night`.
