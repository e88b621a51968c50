# Bug 736: behind a wrapper, a connector kept its table locked

- **Found by** an independent test of the sources, by a model.
- **Symptom.** Each command left a process and an open transaction.
- **Cause.** The worker kills only its own child.
- **Fix.** A connector exits when the worker's end of its pipe is closed.
- **Not chosen.** Killing the process group: it misses a wrapper that starts a session, and a worker that is itself killed.
- **Test.** `test_connector_behind_a_wrapper_releases_its_lock`.
- **Cost.** None.
