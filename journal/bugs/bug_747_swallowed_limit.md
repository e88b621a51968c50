# Bug 747: three callers swallow an isolated call's exceeded limit (open)

- **Found by** a review of the documents and tests, by a model. It has not been reproduced.
- **Symptom.** Inferred: a statement goes on without its widening casts, does not match its template, or leaves its tables out of those that a batch waits for.
- **Cause.** `AddWideningCasts`, `CallComparison` and `ListRequestedTables` catch every `UserError`, and assume that the compilation reports it. That is a separate call with its own limit.
- **Open.** No fix has been tried. A test needs a statement that exceeds the limit in one of these calls and not in its compilation, on every machine.
