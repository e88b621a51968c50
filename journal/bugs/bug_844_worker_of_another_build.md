# Bug 844: a worker of another build got work

- **Found by** an independent test, by a model, from reading the code. No wrong answer was observed.
- **Symptom.** A worker of release 0.3.0 was live at a coordinator of 0.4.0, although the operators differ between the releases. Only `doctor` objected.
- **Cause.** The upgrade's rule that all nodes stop before any starts was not enforced for workers.
- **Fix.** The first field of a worker's report is its build ID, and the coordinator refuses any other, as in bug 843. A coordinator of an earlier release cannot decode such a report, so it does not use a newer worker either.
- **Test.** `refused_workers.worker_of_another_build`.
- **Cost.** The report's format changed. Workers cannot be upgraded one by one.
