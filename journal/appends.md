# Appending a day, and replacing one

**Problem.** A day is 1% of a table, and needed a full load. Segments are clustered by a key's hash, so a day touches every one of them.

| Question | Options | Choice |
| --- | --- | --- |
| Where new rows go | Separate unclustered segments would force an exchange on every query. One more segment per bucket costs each task one more file | The second |
| Deleting a date | Rewriting the affected segments is nearly a full load (42 s for `loans`, measured as a compaction). A list of deleted dates per segment costs a comparison per row and date | The list. A segment without remaining rows is dropped |
| `unique` and key counts over kept rows | A stored index of fingerprints would add about 5 bytes per row and key to every load and replica (estimate), and need deletion. Scanning the key columns again needs no state | The scan |

Two shortcuts avoid the scan. If a column of the unique key has disjoint ranges in the new and the kept rows, no kept row can repeat a key. And if the last count plus the new rows is
within the published bound, an exact count could not change the manifest. Adding the counts without ever recounting was rejected: bounds never shrink, so ten million customers would grow by millions each day.

At full scale, a change took 2 s on `claim_payments`, 7 to 8 s on `loans`, whose three keys are recounted, and 10 s on `transfers`, whose unique key is a string. A Bloom filter of the new keys would shrink the last two; it is untried.

## Compaction

A compaction must not change the version, since approvals and cached indexes name it, and must not change the row order under a running batch.

Replacing the segment list in place was rejected. With a wiped coordinator and one worker that missed the update, the old list could win, and garbage collection would then delete the only segments.
The log is the commit point instead: a `compaction` record names the new list, and has no effect while a batch pins the snapshot. Everyone sees that record, so it follows a count of appends, and not a fraction of deleted rows.

## Running twice

An append is not idempotent. Retries of one command share a request ID, and the log rejects an append whose base was superseded. A second command is caught by the hashes of the files that were already added.
A test that restarts nodes during appends found that a lost upload was reported as a changed file, in 6 of 15 runs; it is retried now.

## Versions

A delivery adds several snapshots in one entry, so a version can no longer be the entry's index. It is the larger of that index and the last version plus one, which leaves every version of an older log unchanged.
