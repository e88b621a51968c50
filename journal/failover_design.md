# Failover: a standby coordinator, and the replacement of a computing party

The code is in `src/server/failover/` and `src/log/`, and the Promela models in `tests/models/`. The first design is in the commit "Design and model coordinator failover and party replacement"; the tables say where the implementation left it.

**Problem.** A commit needs one process at each of three fixed organizations. If a coordinator's machine is lost, everything stalls until an operator acts.
If a party leaves, the log ends. During either outage, no owner can revoke an approval. Parties stay semi-honest: they may crash, pause or lose a disk, but do not lie.

## The commit protocol

From `src/log/sequencer.cc` and `replica.cc`. Party 0 is the sequencer, and the runtime's leader.

1. `StartEpoch` probes all three replicas for their promised epoch and their incarnation, a random ID of the process.
2. Each syncs a promise of the highest epoch plus one. It promises an epoch once, and only in the probed incarnation.
3. The source is the best log by (reaches every known certificate, synced epoch, length). `CopyLog` copies it to all three. The last append sets `synced_epoch`, drops any other suffix and sets `has_reconciled_`.
4. `CommitNextGroup` appends the waiting statements at all three, or sends a heartbeat each second. Each replica checks the epoch and incarnation, syncs, and signs (epoch, index, hash).
5. The three signatures are the certificate. Followers apply only certified entries. Any failed call starts a new epoch.

The sequencer only orders; `LogState` judges. An entry is committed once three signatures exist, even if only the sequencer ever saw them. So **a survivor cannot tell
a committed suffix from an uncommitted one**, and must roll it forward. Three equal attempt IDs commit an output, and shares go to the recipient only after that.

## The standby coordinator

Two coordinators form a primary-backup pair, and three voters (the two, and one worker) store one small record by Paxos: the term, its holder, and whether the mirror is current.
To all other nodes, a takeover is a restart with an intact disk, which they already handled.

| Part | Rule |
| --- | --- |
| Election | A candidate polls, then obtains a majority's promises for a higher term. It is eligible if the latest record names it, or says that the mirror is current |
| Restart | A voter catches up before it votes: see [voter_recovery.md](voter_recovery.md) |
| Write | `LogStore` and a `FileSystem` wrapper copy each durable write to the passive coordinator before they return. If that fails, a majority first stores that the mirror is not current. A superseded coordinator achieves neither, so this fence needs no clock |
| Lease | Renewed every 0.5 s. A voter promises nothing within 4 s of a renewal or of its own start. The holder's lease ends after 3 s |
| Fencing of messages | A connection checks the lease before each frame. A frame that passes was made before any successor started, so it equals a delayed frame of a crashed process. This fence does need clocks whose rates differ by less than a quarter |
| Finding the active one | Only the active one listens. The transport probes both addresses when it dials, and the other one while a call has waited for 1.5 s. No caller changed |

**Measured** on one loaded machine, under the fault suite's load: 4.5 to 5.9 s from the kill or pause of up to four organizations' coordinators until all answered `status` again (22 faults, 7 seeds). The estimate was 9 s.
In one run, two parties' coordinators were killed at 5 of 9 finished tasks; `status` showed 6 of 9 after 7 s, and all answers after 11 s.
The logs had a few hundred entries. The new coordinator replays the log, so a long one adds its replay time. The mirror's cost per commit, a LAN round trip and a sync, was not measured.

| Option that lost | Why |
| --- | --- |
| Every write at a majority of the voters (first design) | Workers would store log suffixes and ledgers, and output shares would still be repaired as after a lost disk: takeovers at two parties would lose answers |
| Terms in every runtime message (first design) | Every handler, present and future, would need the check, and receivers a durable highest term |
| Address lists at each caller (first design) | About 20 call sites, each with its own retries |
| Elect through the query log | A commit needs the coordinator that is lost |
| A lease alone | A process can pause between its check of the lease and its signature |
| Terms, but the standby starts as an empty disk | Every takeover then uses up the tolerance for lost disks, and loses the ledger |
| Two voters | They cannot tell a crash from a partition. |
| A shared disk, or an external election service | One more system at each bank, and the log would still need fencing |

## Replacing a computing party

The policy gains `standby_party` and `replacement_timeout_seconds`. Both enter the policy hash, so owners approve every organization that may ever hold their shares.
The replacement follows from the log, and changes neither the policy hash nor any approval. A log has at most one, which is what the model covers.

Vertical Paxos lets a separate master decide configurations. No organization may have that power here, so the three members and the standby decide.
**Every quorum is three of these four.** Any two quorums then have two organizations in common, of which one may have lost its disk.

**Who declares a party lost.** Both other members and the standby, each only after its own probes have failed for the timeout. One broken link replaces nobody. A wrong suspicion costs time, never safety.

1. The standby, which is in every such quorum, runs an epoch with the two survivors. The sequencer's loss is thus no special case. Their promises end the old epoch.
2. It selects the source log as always, and appends a `replacement` record. If the source already ends in one, that is rolled forward instead, **even if it replaces another party**. The old parties do so too.
3. Any three of the four certify a log that ends in that record. Any other position needs the three members, and only the new members append after it.
4. A coordinator whose log is stalled asks the four for a committed replacement. Once it has one, it restarts its services with other `computing_parties`, as for a new policy, and its workers follow.

**Restart limit.** Until a replacement is committed, an epoch needs two promises from replicas that have reconciled since their start, or else promises from all four. Otherwise two restored
disks and the replaced party could resume the old configuration. The standby counts as reconciled once the three parties have accepted an append that followed its start.
The cost: after two members restart together, the log also waits for the standby, and no operator can override that. During a party's outage, the standby reconciles each restarted replica in an epoch that only copies the log.

| Requirement | Mechanism |
| --- | --- |
| Two configurations never both commit | Quorum intersection, the restart limit, and step 3 |
| No organization holds two parties' shares of a sharing | An organization has at most one role for the life of the log |
| Accepted batches finish | The program depends on which owners are parties, so the leader logs a `replan` record with the new plan's hash. Workers delete their checkpoints and index caches first |
| Plans never mix | Each frame says whether its sender knows of the replacement. A node refuses all but the log's requests from one that differs |
| One outcome per query | Outcomes stay in the one log. The record voids the confirmations of undecided queries. A late one never commits, since the successor lacks its attempt |
| Committed answers stay fetchable | The successor repairs its role's shares as after a lost disk. A survivor that lacks its own repairs them from the replaced party ([bug 594](bugs/bug_594_replacement_during_repair.md)) |
| The returning party learns nothing more | Nobody addresses it in a fresh attempt, or serves it a repair |
| The lost party's data and answers | They have no substitute. A batch that needs it as an owner or index builder waits. Its answers wait as shares |

The assumption that no two parties collude now covers former members: one of them and any holder of another role can open the sharings of their time. No protocol can make a party forget.

| Option that lost | Why |
| --- | --- |
| A list of standbys and numbered configurations (first design) | Needs stored certificates for each step, and a model of a second replacement. It remains the way to allow more than one |
| Configuration numbers in checkpoints, runtime states and `output` records (first design) | A restart and one bit in each frame do the same, with no change of the runtime |
| The two survivors sign alone | The first design; it forks (below). Requiring that neither has restarted would let one restart block the replacement |
| Majority commits, as in Raft | Two parties could commit without the third, and one restored disk loses an entry |
| A vote of all owners | Some of 30 banks are always down. They consent beforehand, in the policy |
| Any standby of the list | Quorums with different standbys have only one organization in common |
| Any role for a returning party, with resharing | Old and new sharings of an output coexist, so each needs a generation, an atomic switch in the log, and rules for restored disks |
| Resharing as well as fixed roles | It would make the old party's stolen disk useless beside a later theft of another. That is worth adding later, but no requirement needs it, and repair exists |
| Repair checkpoints for the successor | Safe with fixed roles, but the plan changes if either organization is an owner |

## A revocation while a party is down

1. The owner **deposits** the signed revocation at two of the three parties, or with a standby party at three of the four. `revoke` then returns, and says that the entry is not in the log yet.
2. Each epoch reads the deposits, and appends them.
3. After it has received a `batch` or `approval` statement, and **before it chains it**, the sequencer reads the deposits of all three members, and appends those first. This costs one round trip per group with a batch.

A deposit is deleted once its entry is certified. The existing `CommandOrder` keeps a late copy from undoing a later approval.
An ordinary revocation is rejected whole if a later command has approved one of its queries. A deposit has been confirmed by then, so it still revokes the others.

The guarantee is that **a batch submitted after `revoke` returns follows the revocation in the log.** A submission already in flight may precede it, even if it is confirmed later.
That cannot be avoided: survivors cannot tell it from a batch that the lost sequencer had confirmed, which must keep its outcome.

| Option that lost | Why |
| --- | --- |
| Only the owner stores it, and withholds its inputs | The batch is still accepted, and a restored disk forgets the revocation |
| Every owner signs every batch | Acceptance would need all owners to be up |
| A replica with a deposit refuses appends | The first design, which needs no extra round trip; it is wrong (below) |

## The models

`pytest tests/models` searches each model exhaustively, checks that it can reach a commit across a failover, and checks that each seeded error violates the expected invariant.
It uses Spin 6.5.2 from Debian; conda-forge's `spin` is an unrelated Python tool.

| Model | Bounds | States (first design) |
| --- | --- | --- |
| `log_replacement.pml` | Four organizations, three concurrent epochs, the later two with any quorum, one batch each, one disk restored to any earlier state | 2.9 million |
| with `WITH_TWO_LOST_DISKS` | Instead, two disks erased at any times | 6.2 million |
| with `WITH_REVOCATION` | Two epochs, one revocation deposited in index order, one restored disk | 4.7 million |
| with `WITHOUT_STANDBY` too | The same, with three organizations and two deposits | not recorded |
| `coordinator_failover.pml` | Three voters, three concurrent terms at either coordinator, one copy and one write each, no lost disk | not recorded |
| `output_shares.pml` | One query, two replacements, late runs, a cancellation, one lost disk | 0.14 million |

**What was wrong in the first designs.** Each fault was suspected while the invariants were written, and Spin then produced a counterexample. It found none that was not suspected. Each is now a seeded error. The table gives the reasoning; only the first three traces were read.

| First design | Counterexample | Seeded error |
| --- | --- | --- |
| Two survivors decide | B and C replace A. C's disk is restored. A and C replace B | `SURVIVORS_DECIDE_ALONE` |
| Three of four suffice | Both organizations that two quorums have in common lose their disks, and the log forks. Today's log survives two lost disks, so this would have been a regression | `NO_RESTART_LIMIT` |
| Holders of a deposit refuse appends | After `revoke` returns, the old epoch writes a batch to a replica without the deposit. It does not commit, but the next epoch rolls it forward, ahead of the revocation | `REFUSAL_INSTEAD_OF_READ` |
| Deposits at the two survivors | One is replaced, and the other's disk is restored | `TWO_DEPOSITS` |

**Not checked.** The models are not derived from the C++, and are checked apart, not composed. They omit liveness and all timing, the lease included; the probe and two sequencers that pick one epoch number;
copies in several messages; an epoch with four promises; and a policy change that first names a standby. The code copies the log and appends the record in two steps, where the model has one.
`output_shares.pml` still models the first design's two replacements. Whether a second plan with the same hash seed shows an index builder more than a retry does has no leakage test.

**Source.** Lamport, Malkhi and Zhou, [Vertical Paxos and Primary-Backup Replication](https://www.microsoft.com/en-us/research/publication/vertical-paxos-and-primary-backup-replication/), 2009. Only its abstract was read.
