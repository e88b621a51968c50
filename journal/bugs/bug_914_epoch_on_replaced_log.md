# Bug 914: two empty parties started an epoch on the replaced party's log

- **Found by** an independent test of operations, by a model.
- **Symptom.** A vote had named the standby party, which had replaced `c`. `a` and `b` started with empty disks, and `c` returned. The log became ready without the entries from the replacement on, until `a` restarted with the voted policy. A commit in that interval would have forked it.
- **Cause.** After two parties' restarts, an epoch needs the fourth organization. The sequencer knew that organization only from its own policy, which was its original federation file.
- **Fix.** Each party names its standby party in the response to a probe. A sequencer that has none and has not reconciled since its start uses that one.
- **Test.** `empty_parties.two_empty_parties_and_replaced_party`.
- **Cost.** If two parties restart together without a standby party while the third runs a policy with one, the log also waits for that organization.
