# Bug 209: after `retire-worker`, `audit` still exits with 3 for that worker

- **Status.** Open.
- **Found by** a review of the known limitations, by a model.
- **Symptom.** `doctor` succeeds, but `audit` says "worker worker3 is unreachable". Exit code 3 suggests a retry, although the ledger is lost.
- **Cause.** `audit` treats a retired worker as an unreachable one.
- **Workaround.** Use the `audit --since ENTRY` that the message names.
- **Test.** `audit_completeness.audit_after_worker_retirement`, expected to fail.
