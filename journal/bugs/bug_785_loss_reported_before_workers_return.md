# Bug 785: an answer stayed `failed` although workers with its replicas had returned

**Found by** an independent test of the share replicas, by a model. Two parties each lost their coordinator and one worker, and started their other workers late. `fetch` then worked, but `status` kept the loss.

**Cause.** With the roster lost too, a party cannot know of a worker that is down, and reports the loss. The recipient kept that outcome until its restart.

**Fix.** The recipient tries one lost output again every 2 s. The loss is still reported in the meantime, since no node knows better.

**Test.** `share_repair.workers_return_after_reported_loss`.

**Cost.** Those requests continue until a lost output's batch is purged.
