# Bug 720: retiring the first worker disabled failover

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** `retire-worker worker1` succeeded, and `doctor` then failed for good with `voters.witness is unreachable`.
- **Cause.** The command knew no voters, and no document said how to move the witness.
- **Fix.** It refuses while the witness is unreachable, and names the steps that move it.
- **Tests.** `standby_checks.witness_moves_before_its_retirement`.
- **Cost.** No other worker can be retired while the witness is down.
