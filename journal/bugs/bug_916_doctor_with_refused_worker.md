# Bug 916: `doctor` misreported a refused worker's encryption and replicas

- **Found by** an independent test of the refusal of workers, by a model.
- **Symptom.** Beside a worker that was refused for its missing key, `doctor` passed the check `encryption`, and reported "0 of 1 replicas: start the missing workers, or their replacements" for intact segments. The web page called the worker missing.
- **Cause.** Both checks saw only live workers.
- **Fix.** `encryption` fails and names the worker. `snapshots` says that it cannot verify while that worker gets no work. The page shows the cause.
- **Test.** `refused_workers.party_with_only_refused_workers`.
- **Cost.** None.
