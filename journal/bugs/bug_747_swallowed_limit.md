# Bug 747: three callers swallowed an isolated call's exceeded limit

- **Found by** a review of the documents and tests, by a model.
- **Symptom.** A statement went on without its widening casts and without the check for rounded parameters, did not match its template, or left its tables out of those that a batch waits for.
- **Cause.** `AddWideningCasts`, `CallComparison` and `ListRequestedTables` caught every `UserError`, and assumed that the compilation reports it. That is a separate call with its own limit.
- **Fix.** The first two report the exceeded limit. The third must not fail the batch's other queries, so after a timeout it lists every table that the text names.
- **Test.** `exceeded_limits.search_for_widening_casts` and `listing_of_tables`. The message of `CallComparison` has no test, since its limit is 20 s.
- **Cost.** A local statement whose parameters need more than 1 s of CPU time to bind gets `57014`.
