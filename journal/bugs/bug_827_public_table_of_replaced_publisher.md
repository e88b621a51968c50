# Bug 827: a large public table of a replaced publisher could still be unavailable

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A batch waited for a segment at the successor if `--as-of` selected an earlier version, or after the successor's workers had lost their copies.
- **Cause.** The standby party kept only the latest version, and every organization asked only the publisher for segments.
- **Fix.** The standby party keeps every version that a computing party has published and not dropped. After a replacement, any organization serves its copies of the replaced party's public segments. It never serves a segment of its own private snapshots, whatever that party's record lists.
- **Test.** `standby_party.dated_public_table_of_replaced_publisher`.
- **Cost.** The standby party needs the disk space of those versions. An earlier version, of which only the successor has a copy, waits for the publisher if the successor loses all replicas.
