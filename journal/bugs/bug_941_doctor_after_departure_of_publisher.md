# Bug 941: `doctor` at a successor exited with 4 after the replaced party had left

- **Found by** an independent test of the fix of bug 919, by a model. That fix caused it.
- **Symptom.** `error: map::at`, for good, if the successor lacked a version of the departed party's large public table.
- **Cause.** The check `public tables` listed snapshots that the policy had ended, and the search for their segments looked up the address of a former member.
- **Fix.** After a replacement, the check covers the snapshots of the running policy. The search asks only members.
- **Test.** `doctor_after_departure.missing_copies`.
- **Cost.** None.
