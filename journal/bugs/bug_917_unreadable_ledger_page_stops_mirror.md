# Bug 917: an unreadable page of the ledger prevented every new mirror session

- **Found by** a review of the fix of [bug 852](bug_852_doctor_with_unreadable_ledger.md), by a model.
- **Symptom.** A page of the active coordinator's egress ledger returned EIO, and either stayed unreadable after its repair or was missing at the mirror. Once the passive coordinator had restarted, the mirror never became current, so no takeover could rescue the failing disk.
- **Cause.** A new session had to read the whole ledger.
- **Fix.** The session sends the readable pages. For the others the mirror keeps its bytes, or gets a corrupt line, which `audit` reports after a takeover. `doctor` fails, and says to replace the disk. Overwriting the page on the active disk was rejected, since the error may be temporary.
- **Test.** `unreadable_ledger.new_session_with_unreadable_page` and `page_that_the_mirror_lacks`.
- **Limit.** No session opens if, in addition, the mirror's ledger is no prefix of the active one. `doctor` then says to restart the coordinator, which renames an unreadable ledger.
