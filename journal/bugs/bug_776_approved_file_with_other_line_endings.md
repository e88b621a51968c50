# Bug 776: `run` refused an approved file with other line endings

- **Found by** an independent test of the clients and connectors, by a model.
- **Symptom.** The same query with CRLF or an edited comment was refused as not approved.
- **Cause.** Only a PostgreSQL client's text was rewritten to an approved layout.
- **Fix.** Admission selects, for each text, the layout that the most owners have approved. The request's hash still covers the submitted bytes, and the log's rules are unchanged.
- **Test.** `approved_text_variants.other_line_endings` and `other_layouts_of_files`.
- **Cost.** The log has such a query without its comments.
