# Bug 679: an unfinished S3 export was accepted

- **Found by** an independent test of the sources, by a model.
- **Symptom.** An export whose `_temporary` had only directory markers was stored in part.
- **Cause.** The listing dropped keys that end in a slash.
- **Fix.** Markers become directories of the mirror, and are part of the pin. EMRFS's `_temporary_$folder$` counts too.
- **Test.** `test_unfinished_exports_and_invalid_locations_are_refused`.
- **Cost.** The marker of an empty subdirectory that is no partition refuses the export, as such a local directory does.
