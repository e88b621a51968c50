# Bug 955: `doctor` passed for an outdated member file beside the voted federation file

- **Found by** an independent test of the fixes of membership and failover, by a model.
- **Symptom.** The passive machine lacked another party's `standby_address`. `doctor` passed, and after a takeover the log waited for that party.
- **Cause.** The check took the addresses from the adopted policy. A start keeps the file if it has the same hash.
- **Fix.** The check uses the adopted policy only if `NeedsRestart` holds, as a start does.
- **Test.** `passive_files.standby_address_with_voted_file`.
- **Cost.** None.
