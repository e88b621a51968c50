# Bug 981 (open): three empty parties start a second log if no organization of their files responds with the log

- **Found by** a review of the fix of [bug 971](bug_971_second_log_of_departed_sequencer.md), by a model. Bug 953 listed it as a limit.
- **Symptom.** A standby party that a vote named has replaced a party. The replaced party and the two others start with empty disks and their original files. Every other member of those files is down, or there is none. They confirm commands on a new log, while the successor has the whole log.
- **Cause.** The three have the same files, disks and responses as at the first start of their federation. The successor cannot tell them, since their files do not pin its CA, and it may be down.
- **Why no rule of the protocol fixes it.** Any rule that refuses this start also refuses that first start. Waiting for all members does not help a federation of three, and would stop every new federation with one late member.
- **What would.** An explicit first start, such as an option that a party needs before it promises with an empty log. That breaks the documented installation of 0.3.0. A marker beside the node's keys would be absent after the loss of a machine.
- **Workaround.** Give an empty coordinator the current federation file, and never start a replaced party's coordinator with its original one.
- **Test.** `joined_successor.empty_replaced_party_without_other_member`, an expected failure.
