# Bug 754: a binary Delta partition value was stored with its escapes

- **Found by** an independent test of the sources, by a model.
- **Symptom.** `AB` was stored as `\u0041\u0042`.
- **Cause.** delta-rs writes the escapes, and does not decode them.
- **Fix.** Such a value is refused, since other writers store the bytes themselves, and the two cannot be told apart.
- **Test.** `test_delta_table_with_an_empty_commit_or_a_binary_partition_is_refused`.
- **Cost.** None.
