# Bug 779: one BIGINT key was counted together with NULL

**Found by** an independent test of the compiler, by a model. With NULL, 0x3D1F7A52C4E9860B and 255 other keys, every query by that key failed with a partition overflow.

**Cause.** A number is its own fingerprint, and NULL has that constant, so the manifest's key count and its count of few values were one too small.

**Fix.** Both counts of a nullable column are raised by one if the column is a DOUBLE, or if its magnitudes sum to enough to hold that value. Raising every count was rejected, because it would enlarge the bound of each table with exactly 256 keys. A snapshot of 0.3.0 with this fault must be added again.

**Tests.** `null_fingerprint.key_equal_to_null_fingerprint`.
