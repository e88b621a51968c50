# Bug 759: two documented procedures lowered `replica_count`

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** After a takeover by an added standby, or after the steps that withdraw every certificate, deliveries got two replicas instead of three.
- **Cause.** `init --standby` wrote defaults, and nothing compared the two coordinators. The steps for a new CA deleted the nodes' configurations with their keys.
- **Fix.** A new coordinator's file copies `replica_count`, `proxies` and the alerts from the other one's, and `doctor` compares `replica_count`. The steps delete only certificates and keys.
- **Tests.** `standby_checks.added_standby_gets_replica_count` and `doctor_compares_replica_counts`.
- **Cost.** None.
