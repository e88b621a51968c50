# Bug 777: a takeover reverted an adopted policy

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** One coordinator had the original federation file, and the other that of the adopted policy. After a takeover, all batches waited.
- **Cause.** The log keeps one file hash per organization. The other machine's unchanged file therefore counted as replaced by the operator.
- **Fix.** With a standby coordinator, a file from which votes lead to the activated policy is no replacement, unless it changed on this machine, or another organization has returned to it.
- **Tests.** `copied_policy_files.takeovers_with_original_and_adopted_file`.
- **Cost.** A machine that was never active does not by itself notice a return to an earlier policy by replaced files. A vote is unaffected.
