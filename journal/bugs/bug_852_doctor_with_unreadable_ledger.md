# Bug 852: `doctor` disabled the standby if a sector of the active ledger was unreadable

- **Found by** an independent test of the fix of [bug 826](bug_826_doctor_with_damaged_ledger.md), by a model. No release has it.
- **Symptom.** A sector of the active coordinator's egress ledger returned EIO. After one `doctor` the mirror never became current again, so the standby did not take over, and later ledger lines were lost with the disk.
- **Cause.** `doctor` took the read error for a difference and ended a working mirror session. Every new session failed on the same sector.
- **Fix.** The repair reads by pages, and overwrites unreadable ones with the mirror's lines. `doctor` repairs the active ledger inside the current session. If that fails, or the ledger stays unreadable, it reports the cause and keeps the session.
- **Test.** `unreadable_ledger.takeover_after_doctor`.
- **Sequel.** A new session still needed every page: [bug 917](bug_917_unreadable_ledger_page_stops_mirror.md).
