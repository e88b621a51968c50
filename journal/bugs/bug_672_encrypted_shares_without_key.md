# Bug 672: a node without the key deleted encrypted feedback shares as corrupt

**Found by** a design review and an independent test of documented limits, by a model. After `feedback/` alone was restored, one start without `data_key.toml` deleted the files.

**Cause.** Only a marker in the state directory stopped such a node. `ChecksummedStore` took ciphertext for a wrong checksum, and the worker deleted such a file.

**Fix.** A node without a key reads the header of each stored file at its start, and exits if one is encrypted. That protects every store. For files that appear later, `ChecksummedStore` reports ciphertext as unreadable, and workers delete no damaged share.

**Tests.** `kept_outputs.restored_files_without_key`, `ChecksummedStoreTest.EncryptedFileWithoutKeyIsUnreadable`.

**Cost.** A node without encryption opens each stored file once at its start, as one with encryption already did.
