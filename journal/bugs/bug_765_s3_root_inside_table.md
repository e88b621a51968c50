# Bug 765: an `s3` source's root inside a lakehouse table was read

- **Found by** an independent test of the clients and sources, by a model.
- **Symptom.** The table's obsolete files were stored too.
- **Cause.** Only the prefixes below `root` were searched for a log.
- **Fix.** Those above it are searched too, unless the store denies the listing.
- **Test.** `test_unfinished_exports_and_invalid_locations_are_refused`.
- **Cost.** Four more listings per level of `root`.
