# Bug 802: the limit on answers failed a query that 0.3.0 had accepted

- **Found by** an independent test of the fixes of capacity, by a model.
- **Symptom.** A query with 4 short rows and a padded bound above 512 MiB failed after the upgrade.
- **Cause.** The fix of bug 710 applied a limit of admission to every compilation, as in bug 737.
- **Fix.** A batch that was accepted before log format 5 is compiled without that limit. Its real size is still checked.
- **Tests.** `CompilerTest.AnswerLimitSparesABatchOfAnEarlierRelease`. The upgrade itself was run once with the executable of 0.3.0.
- **Cost.** None.
