# Bug 731: an upgrade that changed a plan failed every accepted batch

- **Found by** a review of the design, by a model.
- **Symptom.** A batch whose plan hash differed failed unless the log format had changed too. Builds with one version shared cached indexes, and passed `doctor` together.
- **Cause.** The log format and the version stood for the compiler's identity, and had to be raised by hand.
- **Fix.** The build derives an ID from the version and a hash of the sources. A batch logs it, and a program with another ID plans the batch again. The ID keys cached indexes and plan searches, and `doctor` compares it.
- **Rejected.** A plan version in a header: it would be forgotten as the other two were.
- **Test.** `EnforcementTest.ABatchThatAnotherBuildPlannedRunsWithANewPlan` and `FindNodeProblemTest.ReportsAnotherBuildOfTheSameVersion`.
- **Cost.** Every upgrade empties the index cache, and every edit of a source links the executables again.
