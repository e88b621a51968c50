# Oblivious key index: merge or sort

## Problem

Without an annotation, the key index comes from an oblivious sort, which is the largest single cost of the strict policy. Every owner
already lists its keys in order, so a merge of 7 to 13 sorted runs might replace a sort of about 16 comparisons per row by about 3.

## Why the cheap merge is not available

A merge with opened comparisons needs only log2(runs) comparisons per row, but reveals how the owners' keys interleave. The shuffle
that makes comparisons safe to open also destroys the runs. What remains is a public merging network: Batcher's odd-even merge, the
two shortest runs first. It takes about log2(run length) / 2 comparisons per row and level of the merge tree, each with a swap that
costs as much as the comparison. It must also compare whole keys, since owners order by value, whereas the sort compares
fingerprints of about 90 bits.

## Measurement

The merge is commit `5d07616`. Report q13, which is one index over seven owners' counterparty IDs, under `strict.toml` at 2.4 million
rows: `tercet dev run` with one worker per organization, 30 ms and 1 Gbit/s. Three runs each, the four methods at the same time on
a loaded machine. The last column is the cost model's, with manifests a thousand times larger.

| Method | Batch time, s | Rounds | MB sent | GB at full scale | Answer |
| --- | --- | --- | --- | --- | --- |
| Shuffle and sample sort of fingerprints | 11.9, 10.6, 10.6 | 244 | 33.5 | 40.7 | exact |
| Radix sort of fingerprints | 16.9, 17.1, 17.1 | 417 | 43.9 | 58.7 | exact |
| Merge of whole keys | 29.0, 27.5, 26.7 | 706 | 94.3 | 107.6 | exact |
| Merge of fingerprints | 25.7, 24.4, 23.9 | 647 | 50.6 | 64.2 | wrong, as expected |

The last row only prices a design in which owners would order their rows by fingerprint. They do not, so its runs were not sorted;
a network's cost does not depend on the data. The radix and fingerprint variants were temporary edits of that commit.

## Choice

The sample sort. It wins on bytes and rounds even against the merge's best case, so ordering rows by fingerprint is not worth building.

## Not built

Fingerprints are uniform, so a radix sort on about log2(n) + 7 of their bits separates all but a bounded number of keys; those few
rows could be compacted and sorted by whole fingerprints. That would save about 45% of the sort (estimate). It needs a bound on the
rows per key, which an index has but a general GROUP BY does not, and an overflow error for the collision bound.
