# Bug 722: an empty coordinator never caught up after a joiner became a party

- **Found by** an independent test of failover, by a model.
- **Symptom.** "A signature of d is invalid", for ever, under the original federation file.
- **Cause.** A certificate was verified with the running policy's CAs only. The successor's CA is in the log, which is applied only under such a certificate, and a policy was adopted only from a ready log.
- **Fix.** If the policy lacks the successor, its CA comes from this organization's own latest vote. A coordinator whose log is not ready adopts a due policy from its committed prefix, and applies the replacement together with that policy.
- **Remains.** If the successor has replaced its CA since that vote, the node needs the current federation file.
- **Tests.** `standby_party.empty_disks_after_joiner_replaced_sequencer` and `empty_disks_after_joiner_replaced_third_party`.
- **Cost.** One more restart of the services during such a recovery.
