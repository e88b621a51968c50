# Bug 826: `doctor` passed with a damaged ledger at either coordinator

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A sector of one coordinator's egress ledger went bad while both ran. `doctor` passed, the other disk was replaced, and `audit` reported a loss for good.
- **Cause.** The two ledgers were compared only when a mirror session opened.
- **Fix.** `doctor` compares the digests of both ledgers and both registries, the mirrored files that no other node can restore. If they differ, it fails and ends the session, and the next session repairs them.
- **Test.** `standby_damage.doctor_verifies_both_ledgers`.
- **Cost.** `doctor` reads the ledger at both coordinators. Writes continue meanwhile.
