# Bug 756: a confirmed revocation had no effect after a takeover

- **Found by** an independent test of faults and the operator's tools, by a model.
- **Symptom.** With a computing party down, `revoke` succeeded at a coordinator whose clock was 15 s behind its predecessor's. The query still ran.
- **Cause.** The earlier approval had the later start time, so the log skipped the deposit. Only an ordinary revocation got an error.
- **Fix.** The coordinator applies that check to its stored log before it deposits. `revoke` then fails, and a repetition succeeds.
- **Test.** `EnforcementTest.ADepositThatAnApprovalOutranksIsNotConfirmed`.
- **Cost.** None.
