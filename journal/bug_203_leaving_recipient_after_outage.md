# Bug 203: a recipient that leaves and is down for over 120 s loses the answer of its running batch

- **Status.** Open.
- **Found by** the fix of bug 32, by a model, as that fix's remainder.
- **Symptom.** After the recipient's return, `fetch --wait` does not end.
- **Cause.** The others wait at most 120 s for its `departure`, since it may be gone for good, and then restart without its CA.
- **Workaround.** Let the recipient fetch its answers before the policy that removes it is accepted.
- **Test.** `absent_members.answer_of_leaving_recipient_after_outage`, expected to fail.
