# Bug 843: a worker without the key stored rows and shares in plaintext

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A worker that was retired before `set-key` started again. Within seconds it held segments, feedback shares and output shares in plaintext.
- **Cause.** Every worker that sent heartbeats was live. The fix of bug 708 covered only the standby coordinator.
- **Fix.** A worker's report says whether it encrypts. A coordinator that does refuses the report of one that does not, so that worker is never live: no task, replica or upload reaches it, and a retired one stays retired. `doctor` names the cause. A check in the placement of replicas alone would have missed tasks and uploads.
- **Test.** `refused_workers.retired_worker_returns_without_key`.
- **Cost.** After `set-key`, a restarted coordinator uses only the workers that have restarted too.
