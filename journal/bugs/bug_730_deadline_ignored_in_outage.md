# Bug 730: `run --deadline` gave up after `--timeout`

- **Found by** two independent tests, of failover and of histories, by a model.
- **Symptom.** With the second or third party down, the nightly command exited with 3 before the standby party took over.
- **Cause.** Only the wait for deliveries and definitions used the deadline.
- **Fix.** `RetryUntilDeadline` wraps every request before the acceptance. A submission is idempotent by its batch ID.
- **Test.** `deadline_during_outage`.
- **Cost.** With `--as-of`, an outage holds the command for up to an hour by default.
