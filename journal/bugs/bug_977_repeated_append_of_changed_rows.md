# Bug 977: a repeated append doubled the rows of a source whose rows had all changed

- **Found by** the fix of [bug 833](bug_833_repeated_source_append.md), which left it.
- **Symptom.** An `--append` from a source was logged, but not confirmed. Its repetition appended again, with exit code 0, if nine tenths of the rows had changed, as by a column of `now()`.
- **Cause.** Only equal rows identified a repetition.
- **Fix.** For 12 hours after an append without a receipt, another with the same source, location and `--as-of` is refused whatever its rows. The next night's append is outside that window.
- **Remaining.** A later command with new rows is the same request with the same data as the next night's, and is stored. The message of exit code 3 says to check `snapshot list` first.
- **Test.** `test_append_without_a_receipt_is_not_repeated_from_a_changed_source`, `SourceAppendsTest`.
- **Cost.** Within 12 hours of an append whose receipt was lost, also with the coordinator's disk, a new one needs `--as-of` or `--allow-duplicate-files`.
