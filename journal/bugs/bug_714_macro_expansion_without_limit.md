# Bug 714: expansion and `views apply` computed without limit

- **Found by** an independent test of capacity, by a model.
- **Symptom.** A macro with 20,000 default parameters kept a coordinator busy after its client had gone.
- **Cause.** The check for equal parameter names was quadratic, and default arguments did not count towards the expansion's limit.
- **Fix.** The check uses a set, and each call counts its macro's tokens. DuckDB's parser runs in a child process.
- **Test.** `ExpansionTest.CountsDefaultArgumentsTowardsItsLimit`.
- **Cost.** None.
