# Bug 83: an interrupted `approve` overrode a later decision

- **Found by** an independent test of the core under faults, by a model.
- **Symptom.** After Ctrl-C, the coordinator still committed the approval, over a later `revoke` or stricter terms.
- **Cause.** The handler took its `base_index` when it happened to run, and two approvals with one index were ordered by arrival.
- **Fix.** The client first gets a `CommandOrder` (log index, then the coordinator's time), and sends it with each attempt. A record that finds a later decision on one of its queries is rejected, so a confirmed command is never silently ineffective.
- **Tests.** `recovery.interrupted_approval`, `privacy.interrupted_approval_overrides_later_one`, `approval_rules_test.cc`.
- **Cost.** One more round trip to the sequencer for `approve` and `revoke`; a field in their records.
