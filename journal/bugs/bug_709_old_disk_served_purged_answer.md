# Bug 709: a recipient with an old disk served a purged answer before it had caught up

**Found by** an independent test of documented limits, by a model. With a disk from before the purge and one party down, `fetch` returned the answer.

**Cause.** A stored outcome was served after 4 s as immutable, but a purge changes it.

**Fix.** All three parties log a purge. Before it has caught up, the recipient asks the other parties, which answer from their stalled logs. It serves the outcome only if one knows the batch and none has its purge. Serving nothing before the catch-up was rejected, since a restart during an outage would then block all answers.

**Tests.** `withheld_outputs.disk_from_before_purge`; `commands_during_outage` still passes.

**Cost.** A recipient that restarts and reaches no other computing party serves no stored answer.
