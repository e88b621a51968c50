# Bug 675: one start of release 0.2.0 deleted encrypted snapshots

**Found by** an independent test of documented limits, by a model. That release's scrub took the encrypted segments for corrupt.

**Cause.** It ignores the marker, and encrypted segments kept their names.

**Fix.** Under encryption a segment is named `ID.encrypted.parquet`, which 0.2.0 does not list. A node renames its segments at its start, before it encrypts any. Making 0.2.0 refuse to start was rejected: its worker checks no version, so only a deliberately broken path, such as a symbolic link loop, would stop it.

**Tests.** `kept_outputs.names_of_encrypted_segments`, on encrypted state of 0.3.0. It checks the names against the rule by which 0.2.0 lists segments, and does not run that release.

**Cost.** File names change. After the first start of 0.4.0, an encrypted worker of 0.3.0 finds no segments, and deletes none.
