# Bug 641: an omitted owner's `fetch` gave a false cause, and left the previous night's part in place

**Found by** an independent test of a supervisor's nights, by a model. The error said that only the batch's recipient may fetch, and `feedback.parquet` stayed.

**Cause.** The client selected only the reports with a part for its organization. It also moved a stale file only for an error in the status, which at an owner never shows why its part has no rows; so a report that failed on its data left the file too.

**Fix.** An absent owner asks for its part, and its coordinator names the omission. Any such refusal of a released report moves the earlier file to `earlier/`.

**Tests.** `withheld_outputs.part_of_absent_owner`. `test_an_absent_owner_gets_no_part` expected the false cause, and now expects the true one.

**Cost.** None.
