# Bug 871: the limit on a batch's gates refused ordinary reports

- **Found by** an independent test of the fix of bug 803, by a model. It is in no release.
- **Symptom.** Of 15 one-line reports with `skewness` and `kurtosis`, 5 were refused.
- **Cause.** Each query held and counted its own copy of a circuit, and the limit came from workloads without these functions.
- **Fix.** A process keeps one copy of equal circuits (`mpc/circuit_pool.h`), and a batch may have 120 million gates in distinct circuits. `approve` of bug 803's 60 queries, or of 30 different reports with five statistics each, refuses none and peaks at 1.2 to 1.6 GiB.
- **Tests.** `oversized_queries.batch_with_shared_circuits` and `BatchSizeLimitTest.CountsEachDistinctCircuitOnce`.
- **Cost.** Each new circuit is hashed, and compared with its earlier copy.
