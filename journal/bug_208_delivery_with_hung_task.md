# Bug 208: `snapshot add --timeout` does not end while a worker's task hangs without failing

- **Status.** Open.
- **Found by** the fix of bug 105, by a model, as that fix's remainder.
- **Symptom.** While `strace` delays the rename of the new segment, the command outlasts its timeout.
- **Cause.** The timeout covers a task that keeps failing or has no worker, but not one that runs on a live worker.
- **Workaround.** Interrupt the command, and restart that worker.
- **Test.** `hung_deliveries.delivery_with_hung_task_times_out`, expected to fail.
