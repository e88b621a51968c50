# Bug 664: a feedback file that gave an I/O error was never repaired

**Found by** two independent tests (failover, request history), by a model. With EIO on one party's file, every `fetch` exited with 3, and `doctor` passed.

**Cause.** A worker reported damage by deleting the file, which it did only after a wrong checksum. An unreadable file was still counted.

**Fix.** `ShareFiles` deletes no damaged file. It remembers each failed read, and omits the file from its counts until a read succeeds or a repair replaces it. If that worker cannot write either, another one takes the replica.

**Tests.** `share_repair.unreadable_share`, `share_repair.doctor_reports_irreparable_shares`.

**Cost.** None measured.
