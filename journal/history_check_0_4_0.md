# The history check of 0.4.0

An independent load script and checker, by a model, ran `75b74c33` with the seeds 9801 to 9810, for 180 s each, on one loaded 32-core machine.
Each federation had standby coordinators, a standby party, encryption at rest, late owners and feedback reports. The faults included kills, pauses, cuts, power losses, and full, corrupt, restored and lost disks.

The record has 11,228 commands and 2,091 answers, and no violation of a promise. The checker detected all 27 kinds of violation that were planted in an earlier record.
It was written for 0.3.0, and has one adaptation: a partial answer does not replace a complete one on the same deliveries.

It does not reach the [open bugs](../README.md#known-issues), each of which needs a particular query, file or sequence of faults.
