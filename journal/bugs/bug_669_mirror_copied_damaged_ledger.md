# Bug 669: the mirror copied a damaged ledger over the intact one

- **Found by** an independent test of the documented and suspected limits, by a model.
- **Symptom.** Bits flipped in the active coordinator's `egress.ledger`, and the standby restarted. No intact copy remained.
- **Cause.** The initial copy took every difference for a stale mirror, and verified no checksum.
- **Fix.** The sender first repairs damaged values and ledger lines from the mirror. The receiver keeps a ledger that is replaced instead of extended, and a log that would lose committed entries. A file of several chunks is replaced atomically.
- **Tests.** `MirrorTest.Damaged*` and `MirrorTest.StandbyKeeps*`.
- **Cost.** A former active coordinator whose last ledger line was not mirrored keeps a copy of its ledger, until an operator deletes it. Opening a session verifies the passive coordinator's values and log.
