# Bug 669: the mirror copied a damaged ledger over the intact one

- **Found by** an independent test of the documented and suspected limits, by a model.
- **Symptom.** Bits flipped in the active coordinator's `egress.ledger`, and the standby restarted. No intact copy remained.
- **Cause.** The initial copy took every difference for a stale mirror, and verified no checksum.
- **Fix.** The sender first repairs damaged values and ledger lines from the mirror, and appends the intact lines that its ledger lacks. The receiver keeps a ledger that is replaced instead of extended, and a log that would lose committed entries. A file of several chunks is replaced atomically.
- **Failed attempts.** The first version kept a whole ledger after each takeover from a paused coordinator, whose last lines are not mirrored. The receiver now drops the lines after its last version.
- **Tests.** `MirrorTest.Damaged*`, `MirrorTest.LostLedger*` and `MirrorTest.StandbyKeeps*`.
- **Cost.** A kept file stays until an operator deletes it. Opening a session verifies the passive coordinator's values and log.
