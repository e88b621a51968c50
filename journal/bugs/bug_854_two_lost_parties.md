# Bug 854: a party without workers prevented the replacement of an unreachable party

- **Found by** an independent test of the fix of [bug 729](bug_729_party_without_workers.md), by a model. No release has it.
- **Symptom.** The workers of one party went down, and another party's machines were lost. Nobody was replaced, and the log stayed stalled.
- **Cause.** The standby party tried only the first lost party. The replacement of the one without workers needs the signature of the unreachable one.
- **Fix.** An unreachable lost party comes first.
- **Test.** `ReplacementTest.UnreachablePartyIsReplacedBesideAPartyWithoutWorkers`.
