# Bug 666: a share file of another partition passed its checksum

**Found by** a design review and an independent test of documented limits, by a model. `fetch` reported random errors of the query, and twice an internal error. `doctor` passed.

**Cause.** The checksum covered only the owner's name, and the owner received each component once, so the parties could not disagree.

**Fix.** The checksummed value ends with its key (batch, query, attempt and partition) and the party's index. A file with another tag is damaged, and is repaired. For files of 0.3.0, which have no tag, each party also sends the owner the hash of its other component, so that `fetch` names the party and the file; deleting it starts the repair.

A new checksum header was rejected, because a worker of 0.3.0 would delete such files. Hashes in repair messages were rejected, because the hash of the third component would let a party test guesses of the rows.

**Tests.** `share_repair.misplaced_share`, `share_repair.misplaced_share_of_release`.

**Cost.** A tag per file, and 32 bytes and two hashes per party and fetched partition. `doctor` cannot detect a misplaced file that 0.3.0 wrote; only `fetch` does.
