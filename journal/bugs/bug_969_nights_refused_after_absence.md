# Bug 969: one consented absence blocked later nights of a template

- **Found by** an independent test of the fix of [bug 944](bug_944_further_pairs_on_equal_rows.md), by a model, before any release had that fix.
- **Symptom.** After one run `--without d`, complete nights are refused while the other owners' rows are static, although d delivers new rows: the second run of a night with `$as_of`, and each run with an argument that never ran with d.
- **Cause.** `ListExposingRuns` looks for an existing pair with the same arguments. The first run of a night made its date no longer new, so `$as_of` counted as another argument for the second. A new argument has no pair.
- **First fix.** For a run with the owner, only a run without it on that date makes `$as_of` count.
- **Rejected.** Dropping the comparison of arguments for runs with d. Another argument may select the same rows of the other owners, so any number of answers without d would give as many contributions of d for one consent.
- **Second fix.** Each run without d needs one consent of d, which a later run with d on new arguments or controlled tables uses (`HasConsentPerAbsence`). Once no such consent is missing, a run with d needs another only if it has the arguments and controlled tables of a run without d.
- **Why that is safe.** A consent names no argument. The recipient could always spend it on the exact pair of a run without d, which shows d's contribution, and after which that run blocked no later night. So k consents already bought k answers without d beside any later answers with it, and they buy no more now.
  Each counted run did need a consent: no earlier run had its inputs, so every run without d that lacked its pair objected. In figures, let S be the answer without d, and T1 the consented one with it. A later T2 - S is (T2 - T1) + (T1 - S): a difference of two complete nights, which needs no consent, plus the one that d permitted.
  Runs without d are judged as before.
- **Cost.** Unlike release 0.3.0, d approves once per run without it, while all other owners' rows are static.
- **Tests.** `nights_after_absence.two_runs_after_absence`, `nightly_argument_after_absence` and `consent_per_absence`.
