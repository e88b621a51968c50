# Bug 652: `--from run#2` read the Delta table `run`

- **Found by** an independent test of the sources, by a model.
- **Symptom.** Another table's rows were stored.
- **Cause.** delta-rs parses a location in S3 as a URL.
- **Fix.** The location is percent-encoded. One with a percent escape of its own is refused, since delta-rs decodes it for the log but not for the data files.
- **Test.** `test_delta_location_is_no_url`.
- **Cost.** A location that its user has percent-encoded must now be written literally, as for kind `s3`.
