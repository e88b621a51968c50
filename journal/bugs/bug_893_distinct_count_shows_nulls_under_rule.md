# Bug 893: a distinct count beside a count showed one contributor's NULL under a rule

- **Found by** a model that read the code of the disclosure rules, and confirmed on running nodes.
- **Symptom.** Under `min_count = 5` and `--allow-detail`, `count(*), count(DISTINCT fee)` gave 200 and 199 for the bank with the only NULL fee. `count(fee)` removes that row.
- **Cause.** The rule took the argument of every distinct count for a key without NULLs.
- **Fix.** It has the condition `IS NOT NULL`, like that of any count.
- **Cost.** Such a group is removed, and the report needs one more grouping by contributor.
- **Test.** `ruled_reports.distinct_count_of_nullable_column`.
