# Bug 828: a replaced party vouched for an answer that had been purged

- **Found by** an independent test of the operator's tools, by a model. The second form was found by reading during the fix.
- **Symptom.** A recipient returned from a backup that preceded a replacement and a purge, and at first reached only the replaced party. `fetch` returned the purged rows.
- **Cause.** One party's confirmation sufficed, although a replaced party lacks the later entries. If that party was the sequencer, the recipient even counted as caught up by its stalled log.
- **Fix.** Until a replacement is known, two of the three parties and the standby party must confirm. A follower does not become ready by a stalled sequencer until it has also read the log of another of the four. Any two of them include a present party.
- **Tests.** `standby_party.purged_answer_beside_replaced_party` and `purged_answer_beside_replaced_sequencer`.
- **Cost.** With a standby party, a coordinator that starts during an outage needs to reach two of the four, and takes up to a second longer.
