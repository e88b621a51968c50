# Bug 971 (open): three empty parties start a second log if their sequencer has left

- **Found by** an independent test of the fix of [bug 953](bug_953_three_empty_parties_forked_the_log.md), by a model.
- **Symptom.** A standby party that a vote named has replaced the first party, which has then left. It and the two other original parties start with empty disks and their original files, while most other members are down. They confirm commands on a new log, although one member runs with the whole log.
- **Cause.** Only the sequencer asks the other members, and they refuse a former member. The two other parties promise the epoch before their own polling, one member per second, reaches the running one.
- **Not tried.** Each restarted party asks all members before its first promise.
- **Test.** `departed_sequencer.departed_sequencer_with_stopped_members`, expected to fail.
