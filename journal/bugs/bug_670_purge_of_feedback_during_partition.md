# Bug 670: `purge ID` deleted feedback parts without `--include-feedback`

**Found by** an independent test of request histories, by a model. The recipient was cut off while its batch finished. `purge` saw it running, retried, and deleted parts that no owner had fetched.

**Cause.** Only the client applied the rule, to one status that it had read before the request.

**Fix.** The request carries the option. The coordinator applies the rule after it has caught up and found the batch finished, just before it logs the purge. A rule of the log was rejected: a report that failed on its data needs no option, and the log must not show that failure.

**Tests.** `kept_outputs.purge_during_partition`.

**Cost.** The body of `user.purge` changes, so a client of 0.3.0 cannot purge.
