# Bug 913: a retired worker became the witness

- **Found by** an independent test of operations, by a model.
- **Symptom.** An organization retired `worker1`, and later added a standby. After the restart, neither coordinator became active.
- **Cause.** `init` always made the first worker the witness, and the first election needs all three voters: a voter with an empty disk cannot tell whether it has voted before.
- **Fix.** `init --witness NAME` chooses the worker, and a later `init` keeps it. `init` does not contact the coordinator, which has the list of retired workers, so without that option it warns when it adds a standby to an organization with several workers.
- **Tests.** The cases of `witness_choice`.
- **Cost.** None.
