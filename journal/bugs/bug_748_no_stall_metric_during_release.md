# Bug 748: no alert fired while the recipient could not open a committed output

**Found by** an independent test of administration, by a model. With the recipient cut off from one party, `status` showed the wait, but `tercet_stall_seconds` had no sample.

**Cause.** The metrics visited the log's unfinished batches, which end at the commit.

**Fix.** They also visit the batches whose outputs the recipient has yet to open, or to have rerun.

**Tests.** `withheld_outputs.stall_metric_during_release`.

**Cost.** None.
