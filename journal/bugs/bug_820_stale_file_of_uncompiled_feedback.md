# Bug 820: an owner's `fetch` ignored a feedback report that was refused before its compilation

- **Found by** an independent test of the clients, by a model.
- **Symptom.** If a template's argument was not permitted, or the text did not bind, `fetch` exited with 0 and left the previous night's file.
- **Cause.** An owner selected the queries whose recipients include it, and only a compilation finds those.
- **Fix.** It also selects each refused query without recipients whose text names the recipient column, prints its refusal, and moves its file.
- **Test.** `stale_output_files.feedback_refused_before_compilation`.
- **Cost.** An organization that would have had no part in that report also gets the error.
