# Bug 728: one unverifiable revocation blocked all batches

- **Found by** an independent test of the documented limits, by a model.
- **Symptom.** An owner with a new CA revoked while the sequencer was down. The sequencer returned without that CA, and accepted no batch or approval. Neither its log nor the user saw why.
- **Cause.** It failed every statement that must follow the deposits. The last attempt's timeout then replaced the error.
- **Fix.** It holds back only that owner's approvals, and batches that read or omit that owner. It logs the cause and the remedy, and an attempt that the deadline interrupts keeps the earlier error.
- **Tests.** `DepositsTest.HoldsBackBatchesWhileTheSequencerLacksItsCa`. Its batch read no table, so it now uses one that reads the owner's, one that omits the owner, and an unrelated one.
- **Cost.** None.
