# Bug 833: the advised repetition of an append from a source doubled its rows

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `snapshot add --source --append` exited with 3 after its entry was logged, and called a repetition safe. The source had gained one row, so the repetition appended 1,000 rows a second time, with exit code 0.
- **Cause.** The message relied on the refusal of a repeated file. A source is read anew, and any change gives other files.
- **Fix.** For an append from a source, the message and docs/sources.md say to run it again only if `snapshot list` shows no new version.
- **Remaining.** A job that repeats it regardless still appends twice, as it does with a file that has changed: a second append with mostly equal rows is valid. `--as-of`, a `unique` key and `--replace` each prevent that.
- **Test.** `test_failed_append_of_a_source_does_not_call_a_repetition_safe`.
- **Cost.** None.
