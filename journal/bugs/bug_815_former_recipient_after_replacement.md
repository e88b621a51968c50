# Bug 815: a former recipient could not read the log after a replacement

- **Found by** a comparison of the documents with the code, by a model ([bug 751](bug_751_documents.md)).
- **Symptom.** A recipient that had left, and lacked entries, never caught up once a party was replaced.
- **Cause.** The present parties sign its prefix, but it required the signatures of the first ones. If the sequencer was replaced, it knew no other source. A successor that joined after the departure had no keys of it, since a party read them only from its own votes.
- **Fix.** It learns the successor as in [bug 787](bug_787_former_owner_after_replacement.md), and then accepts the present parties' certificate for a prefix without the replacement. Its policy document omits a successor that its policy lacks. The successor reads the keys from the replaced party's votes, and a standby party stores the members' keys as a party does.
- **Test.** `former_member_after_replacement.answer_after_joiner_replaced_sequencer`.
- **Cost.** If replaced files removed the recipient before the successor joined, no vote has its keys, and the successor needs its member file.
