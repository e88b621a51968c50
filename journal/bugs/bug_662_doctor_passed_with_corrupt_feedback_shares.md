# Bug 662: `doctor` passed with corrupt feedback shares, so the next disk replacement lost the part

**Found by** three independent tests (failover, request history, administration), by a model. After a flipped bit at one party, `doctor` passed everywhere. Replacing another party's worker, as documented, then lost the part for good.

**Cause.** `DiagnosePartitions` counted file names. Only the scrub read them, one partition per 10 s, starting at the first after each restart.

**Fix.** `ShareMaintenance` has one set of rules for output shares and feedback partitions. `doctor` has every worker read all files, repairs for up to 10 s, and passes only with the required number of intact replicas. The scrub starts at a random key. One lost part no longer keeps the partition's other parts from being repaired.

**Tests.** `share_repair.doctor_repairs_corrupt_shares`, `share_repair.doctor_reports_irreparable_shares`, `share_repair.shares_of_release` (state of 0.3.0).

**Cost.** `doctor` reads all stored feedback shares, so its time grows with the unpurged reports.
