# Bug 997: a guarded report stalled `submit` for minutes

- **Found by** an independent test of the core, by a model. Release 0.3.0, whose guard was small, is not affected.
- **Symptom.** Under default terms, a report with several summed or averaged flags kept `submit` and all nodes busy for up to 6 minutes, with 1.9 GB per node.
- **Cause.** The child process and the batch's size limit judged only the unguarded plan, so the nodes compiled the guarded one without a limit. Most of that time went into `ExpressionPusher`, which visited the whole plan for each column of each subexpression to find a definition that can fail.
- **Fix.** After the approvals are known, admission screens each guarded plan in a child process, and counts its size. The refusal names the guard and `--allow-detail`. The pusher lists the failing definitions once per input, and searches only if there is one; its plans are unchanged.
- **Cost.** A guarded query is compiled in one more child process. Four averaged nullable flags take 11 to over 20 s of CPU time there, so they can be refused. Four summed flags beside three conditional counts exceed the limits, and need `--allow-detail` or two reports. Accepted batches and their reruns are not screened again.
- **Tests.** `guarded_plan_limits.guard_exceeds_limit_after_delivery` and `summed_flags_are_answered`.
