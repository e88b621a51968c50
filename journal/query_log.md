# The query log

**Problem.** Acceptance, approvals and outcomes must survive the loss of any one disk, the sequencer's included, and no majority may outvote an
organization. A commit costs a 60 ms round trip, and a night has 30 queries and 7 owners.

| Option | Cost | Verdict |
| --- | --- | --- |
| Raft | An election, and a majority quorum | Two parties could commit without the third, and Raft assumes that disks keep their votes |
| Fixed sequencer, all three sync, no epochs | 1 round trip | A wiped sequencer reuses an index, and one delayed append forks the log |
| The same, with epochs and incarnation IDs | 1 round trip; 3 or more after a restart (counted) | Chosen |

An epoch alone is not enough: a wiped replica forgets its promise, and would accept a delayed promise and append of an old epoch. Each message
therefore names the replica's incarnation, which is random per process.

Recovery takes the log of the highest synced epoch, not the longest one: a restored backup can hold a longer uncommitted tail.

**Who validates.** A sequencer that validates needs a speculative copy of the state for the entries in flight, and the others must repeat its checks anyway.
Here it only orders. An invalid entry stays in the log without effect, and its author reads the verdict from its own state. Every race (cancel against
release, drop against submit, revoke against submit) is then decided by log order, with no code of its own. The rules do not read the federation file,
because a changed policy would otherwise reinterpret old entries.

**Round trips.** One `approve` is one entry, and the sequencer commits everything that arrived during a round trip as one group. A test commits 60
concurrent statements in fewer than 30 appends. Following is a long poll, so the author learns the result with the certificate.

**A wrong first version.** Statements were deduplicated by ID, which seemed to make retries safe. But a client's retry makes a new statement, and the
abandoned one can arrive after a later revocation or a newer snapshot, and undo it. Review found this, not a test. Such records now carry the log length at
which they were made.

**Tests (measured).** 200 seeded schedules of 10 restarts, wipes or rollbacks each, with 5% of the messages dropped and old ones replayed, lost no
acknowledged entry. Planted bugs: `synchronous = OFF` fails the crash-point test, and choosing the longest log fails the rollback test. Removing the epoch
check first went unnoticed, because the test replayed its delayed append after the index was committed, where another guard rejects it. The test now
also replays it before.

**Two more wrong choices.** An entry that could not be parsed counted as rejected. After a build added a field, all earlier snapshots silently vanished from the
state. Such an entry now stops the coordinator, and checked-in files pin the formats. And only `SQLITE_CORRUPT` and `SQLITE_NOTADB` counted as corruption,
until a fault schedule damaged a header byte that gives `SQLITE_ERROR`. A test now damages each of the header's 100 bytes.
