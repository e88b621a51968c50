# Bug 776: `run` refuses an approved file with other line endings

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** The same query with CRLF or an edited comment is refused as not approved.
- **Cause.** Only a PostgreSQL client's text is rewritten to an approved layout.
- **Open.** No fix has been tried.
- **Test.** `approved_text_variants.other_line_endings`, expected to fail.
