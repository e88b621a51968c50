# Bug 733: a statement skipped the stored macros during catch-up

- **Found by** an independent test of the clients, by a model.
- **Symptom.** The unexpanded text was logged and refused, which used up the batch ID.
- **Cause.** The incomplete log decided that the statement used no definition.
- **Fix.** A statement that names a federation or answer table waits for readiness before its expansion.
- **Test.** `definition_names.macro_during_catch_up`.
- **Cost.** None: such a statement waited later anyway.
