# Bug 952: `approve --format json` denied an approval that stood

- **Found by** an independent test of the fix of [bug 895](bug_895_refused_query_reported_approved.md), by a model, before any release had that fix.
- **Symptom.** An owner repeats `approve` without `--allow-detail`. The report has a refusal and `"is_approved": false`, but the earlier approval stands.
- **Cause.** `AddApproval` returned on a refusal before it looked for an earlier approval.
- **Fix.** It looks first.
- **Test.** `refused_approval_report.refusal_keeps_earlier_approval`.
