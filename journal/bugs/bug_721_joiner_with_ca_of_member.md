# Bug 721: a vote for a joiner with a member's CA stopped every coordinator

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** The policy was adopted, and no coordinator could restart with it.
- **Cause.** The vote checked the joiner's CA alone, and a start all CAs together.
- **Fix.** A vote compares the key of the joiner's CA with every other organization's, retired ones included. The voter also builds its transport's options from the proposed policy and its own files, as a start does.
- **Tests.** `external_ca_keys.joiner_with_ca_key_of_member` and `vote_for_policy_that_cannot_start`.
- **Cost.** A federation in which two organizations have different certificates of one CA key no longer starts.
