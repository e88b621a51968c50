# Bug 614: a partition that was attached during a read entered the snapshot

- **Found by** comparing the connector's lock with PostgreSQL's table of lock conflicts.
- **Symptom.** A reader that started after `ATTACH PARTITION` read its pages of the new partition, so a snapshot could have a part of that partition.
- **Cause.** The statement does not conflict with `ACCESS SHARE`, and a scan lists the current partitions, whatever its transaction's snapshot.
- **Fix.** Readers keep only the rows of the tables that `pg_inherits` lists in the shared snapshot.
- **Test.** `test_partition_that_is_attached_during_the_read_is_invisible`.
