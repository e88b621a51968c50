# Bug 787: an owner that had left could not fetch its part after a later replacement

- **Found by** an independent test of the share replicas, by a model.
- **Symptom.** `fetch` waited for the replaced party. The shares were intact, and the remaining owners got their parts.
- **Cause.** A former member follows the log only up to its last batch, so it never learned of the replacement. The other parties refuse a node that has not switched.
- **Rejected.** Serving the log up to the replacement would show a former member the batches of others.
- **Fix.** A party's response to a former member has a `Succession`: the replaced party, and the successor's address and CAs. The former member stores it and restarts its services. It trusts one party for that, as parties do not lie. [Bug 815](bug_815_former_recipient_after_replacement.md) has the other half.
- **Test.** `kept_outputs.part_of_departed_owner_after_replacement`.
- **Cost.** A former member learns the successor's name and address, and needs this release.
