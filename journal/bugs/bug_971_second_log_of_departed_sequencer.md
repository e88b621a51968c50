# Bug 971: three empty parties started a second log if their sequencer had left

- **Found by** an independent test of the fix of [bug 953](bug_953_three_empty_parties_forked_the_log.md), by a model.
- **Symptom.** A standby party that a vote named had replaced the first party, which had then left. It and the two other original parties started with empty disks and their original files, while most other members were down. They confirmed commands on a new log, although one member ran with the whole log.
- **Cause.** Only the sequencer asked the other members, and they refuse a former member. The two other parties promised the epoch before their own polling, one member per second, reached the running one.
- **Fix.** The sequencer's check is now a condition of each promise. If at least two parties have restarted and the sequencer knows no standby party, each party first asks all other members. One that finds a longer log with a standby party or a replacement, or hears that it has left, promises nothing until its services restart. A log has one replacement, so at least two of the three are still members.
- **Tests.** `LostVoteTest.EmptyPartiesStartNoLogIfOnlyOneReachesAMember`, which drops messages and so depends on no timing, and `departed_sequencer.departed_sequencer_with_stopped_members`.
- **Cost.** An unreachable member now delays the first epoch by 2 s also after a joint restart of two parties. If all three logs are empty, a member that neither responds nor refuses the connection delays it by 10 s.
- **Remains.** [Bug 981](bug_981_second_log_without_listed_member.md).
