# Bug 817: an accepted query fails if a policy change overtakes its rerun (open)

- **Found by** a comparison of the documents with the code, by a model ([bug 751](bug_751_documents.md)).
- **Symptom.** A partition overflows while the recipient is down, and a new policy takes effect before it returns. If that policy widens what the query reveals, or removes an input, the query fails with "cannot run again". A new batch gives the answer.
- **Cause.** Only the recipient can see the overflow, a vote waits for it for two minutes, and replaced files do not wait. Every node runs one policy, so the rerun is planned under the new one.
- **Fix.** None was built. An unlimited wait would let a lost recipient block every policy change, and does not cover replaced files. A rerun without a new approval would leak. The rerun needs to be compiled and run under the earlier policy, which all nodes' services would have to hold beside the new one.
- **Test.** `late_reruns.rerun_after_replaced_files` is expected to fail.
