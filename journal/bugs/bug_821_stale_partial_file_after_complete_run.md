# Bug 821: an earlier partial file stayed after a failed complete run

- **Found by** an independent test of the clients, by a model.
- **Symptom.** The previous night's `QUERY.partial.csv` stayed beside the current answers of other queries.
- **Cause.** The fix of bug 639 decided by the current run's owners, but the file's name depends on the earlier run's.
- **Fix.** Both names of an unanswered query move to `earlier/`. The first version also moved the partial file after a refused complete run that wrote nothing, which `stale_answers.failed_commands_leave_files_unchanged` forbids.
- **Test.** `stale_output_files.partial_file_after_failed_complete_run`.
- **Cost.** None.
