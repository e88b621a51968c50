# Bug 786: one blocked replica kept a feedback part from being fetched

**Found by** an independent test of the share replicas, by a model. While reads of one worker's file blocked, `fetch` never asked the worker with the other replica.

**Cause.** `FetchPart` called the workers in turn without a timeout, because a transfer's duration depends on the link.

**Fix.** With several replicas, a first round gives each 10 s, and a second one waits without a limit.

**Test.** `share_repair.blocked_replica`.

**Cost.** A file that needs over 10 s on its link is requested once more per replica.
