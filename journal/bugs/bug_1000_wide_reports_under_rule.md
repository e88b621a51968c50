# Bug 1000: wide reports under a rule exceeded the compiler's limits

- **Found by** an independent test of the disclosure rules, by a model. A regression of the third attempt at [bug 926](bug_926_nearly_constant_function.md) (07a05c4f), in no release.
- **Symptom.** A report of 13 aggregates needed more than 20 s to compile, and one of 26 more than 2,000,000 operations on shares. Under a rule on a key with 3 million rows, three reports planned 11, 140 and 407 GB instead of 2.1, 9.0 and 9.2. With 100 million rows, two reports of 10 aggregates exceeded `max_bytes`.
- **Cause.** The rule paired each weighted total with every other total, for each `FILTER` and again without rounding, and added 10 calls for each pair.
- **Fix.** That attempt is reverted.
- **Cost.** As for [bug 999](bug_999_group_weight_hides_difference.md).
- **Tests.** The cases of `ruled_wide_reports`.
