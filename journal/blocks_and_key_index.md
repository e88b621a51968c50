# Secret tables as blocks over a key index

## Problem

Joins and aggregates by counterparty make up 23 of the 30 reports. They differ in their small grouping columns (bank, product,
currency), and in conditions between owners (`a.bank_id < b.bank_id`, `<>`). One set of operators has to serve all of them, with
either kind of index.

## Layouts

| Layout | Rows per measure at full scale | Verdict |
| --- | --- | --- |
| Wide: one row per distinct key, one column per owner | 6 x 28 million, because the number of distinct keys over all owners is not public | Joins are free, but q21 alone would move about 140 GB (estimate). Not built |
| Sorted: all owners' rows in key order, with segmented scans | 28 million | Every measure is permuted even where it is only multiplied by an indicator. Not built |
| Home rows: each owner's rows stay where they are, and values move by two linear maps | 16 million | Chosen |

In the chosen layout a table is a list of blocks, one per owner and pivot value, in which those columns are compile-time constants.
A join with the register moves the 4-bit sector to the banks' rows instead of moving 91-bit sums to the register, and conditions
between owners discard pairs of blocks.

## Changes, each by itself

Bytes are the cost model's, for the hybrid batch with the manifests of 24 million rows scaled by 100. At 240,000 rows the model is
within 5% of the measured traffic.

| Change | Reports | Before | After |
| --- | --- | --- | --- |
| First version | batch | | 1,457 GB |
| Split the few rows in which a grouping column is secret, instead of sorting all rows; OR the presence bits of aligned blocks | q20 | 378 GB | 69 GB |
| Add up blocks with the same keys in the same rows before sorting | q15 | 175 GB | 31 GB |
| Carry a grouping column that the others determine, instead of sorting by it | q23 | 124 GB | 75 GB |
| Probe a 1:1 join with the side that has fewer rows, not the one that moves more bits | q09, q18, q26, q27 | 411 GB | 181 GB |
| Apply a limit on a window's rank in each partition first | q26 | 99 GB | 44 GB |
| Derive related oblivious indexes from one sort | strict batch | 719 GB | 658 GB |

The q23 and q26 rows include changes to the sort protocol that landed at the same time; those lowered other sort-heavy reports by
7 to 25%.

The first rule for the probe side was wrong because it counted only the join. The group space has as many rows as all key lists
together, so every operator after the join paid for 28 to 38 million rows instead of 12 million.

## A bug that was avoided

Padding rows are all zero, so they formed one group with a real key that encodes as zero. Sums are unaffected, but MIN and MAX scan
only as many rows back as the index has parts. The key therefore has one more plane, which tells listed keys from padding.

## What ran in one task

`sort_across_partitions.md` and `secondary_keys.md` describe what replaced this.

A sort by a key that was not the partition key collected its rows in one task: the parent groups of q23 and q25, and the
quantiles of q27. That is up to 12 million rows at full scale. Three ways to spread them were costed but not built:

| Way | Estimate | Remark |
| --- | --- | --- |
| Exchange by a hash computed on shares, with padded cells | twice the bytes | Each source must first sort to make its keys distinct, and cells need about 2x padding at 1,600 partitions. A linear hash is free, but has no tail bound |
| Sample sort with opened destinations | the same bytes | Needs a uniform shuffle across partitions. Two local shuffles around a transposition are not uniform, and the opened counts would depend on the data |
| The office supplies the permutation from counterparty to parent | a tenth of the bytes | Needs an exchange whose routing one owner computes; does not cover keys computed in secret |

For quantiles, a sorted sample can bracket each target rank, so that only the rows in the brackets are collected: about 400 bytes per
row instead of 2,900 (estimate).
