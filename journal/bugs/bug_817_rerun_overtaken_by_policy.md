# Bug 817: an accepted query failed if a policy change overtook its rerun

- **Found by** a comparison of the documents with the code, by a model ([bug 751](bug_751_documents.md)).
- **Symptom.** A partition overflows while the recipient is down, and a new policy takes effect before it returns. If that policy widens what the query reveals, or removes an input, the query fails with "cannot run again".
- **Cause.** Only the recipient can see the overflow, a vote waits for it for two minutes, and replaced files do not wait. The rerun was planned under the policy that the nodes run.
- **Rejected.** An unlimited wait would let a lost recipient block every policy change, and does not cover replaced files. A rerun under the new policy without a new approval would leak.
- **Fix.** Only the compiler needs the declarations. Unless the new policy leaves the queries unaffected, the rerun names the original's in `earlier_policy_hash`. Each coordinator looks that policy up and passes it to its workers with the catalog (`catalog/earlier_policy.h`). The log checks the snapshots against it, and needs no new approval.
- **What remains.** No rerun is possible if an input was dropped, or if an owner or the recipient has left the federation. A computing party that the earlier policy did not name needs a new approval.
- **Later fix.** Such a rerun sent keys to a member that the new policy no longer names in `visible_to` ([bug 982](bug_982_rerun_with_removed_viewer.md)).
- **Changed test.** `late_reruns.rerun_after_wider_visibility` expected the failure. It now requires the answer, that no owner sent keys, and the refusal of a new batch.
- **Tests.** That one, `rerun_after_replaced_files`, `rerun_after_removed_inputs` and `rerun_after_removed_table`.
