# Bug 727: two restarts prevent the replacement of a lost party (open for simultaneous restarts)

- **Found by** an independent test of the documented limits, by a model.
- **Symptom.** A party is lost, and two of the three remaining coordinators restart before the timeout. The log then waited for the lost party.
- **Cause.** An epoch needs two replicas that have reconciled since their start, because two restored disks could fork the log (`NO_RESTART_LIMIT` in `log_replacement.pml`). No epoch ran during the outage, so a restarted replica never reconciled.
- **Fix.** While a party is unreachable, the standby party runs an epoch without it as soon as one of the three has restarted. It copies the log, and appends and certifies nothing. The model has that step, and its invariants hold, also with two lost disks. Any number of restarts can now follow each other, about 2 s apart.
- **Failed attempt.** Running that epoch whenever the standby party could not reach a party interrupted a running log while the members restarted with a new policy, and `doctor` failed once. It now first asks the sequencer for a heartbeat.
- **Open.** Two coordinators restart within that time, or while the standby party is paused. No protocol can replace the party then and keep the log through two lost disks. Compare two runs in which the standby party misses the last moments before the loss of c. In one, a and b restart intact. In the other, a, b and c first commit an entry, and a and b return from backups that precede it. The three see the same disks and messages in both, and a replacement in the second loses an accepted entry that c still has.
- **Rejected.** A stored flag returns with the backup. File identities return with a block-level snapshot. A token in the machine's memory misses reboots, and a coordinator that has run elsewhere meanwhile. Requiring the standby party in the first epoch after an outage would stall three intact parties if it fails meanwhile.
- **Tests.** `standby_party.successive_restarts_before_replacement`, `ReplacementTest.SurvivorsThatLoseTheirDisksInTurnKeepTheLog` and `RestartedStandbyDoesNotInterruptARunningLog`. `standby_party.two_restarts_before_replacement` is expected to fail.
- **Cost.** Five more calls each second during an outage. The model has 60% more states.
