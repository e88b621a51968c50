# Bug 911: two empty parties never learned of a successor that a vote had named

- **Found by** an independent test of operations, by a model.
- **Symptom.** After a replacement, the two original parties started with empty disks, and waited for the replaced party for good.
- **Cause.** A stalled coordinator asked only the parties and the standby party of its federation file, which predated the vote.
- **Fix.** A stalled party whose policy has no standby party also asks the other members, one each second.
- **Test.** `empty_parties.two_empty_parties_after_voted_standby`.
- **Cost.** While the log is stalled, one more small request each second from each such party.
