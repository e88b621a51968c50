# Bug 784: a template with `-$x` is refused for PostgreSQL clients

- **Found by** an independent test of the fixes of macros and clients, by a model.
- **Symptom.** A client gets `42501` for `BETWEEN -$bound AND $bound`.
- **Cause.** Not traced. Probably the parser folds `-3` into one constant, so the plans differ.
- **Open.** No fix has been tried.
- **Test.** `approved_text_variants.negated_parameter`, expected to fail.
