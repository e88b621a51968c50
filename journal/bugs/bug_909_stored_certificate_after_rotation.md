# Bug 909: an empty coordinator rejected the stored certificates after a key rotation

- **Found by** an independent test of operations, by a model.
- **Symptom.** After a party's replacement and a party's new CA, a party's coordinator with an empty disk never caught up, so the log stalled for good.
- **Cause.** It learns the replacement from the others' stored commit certificates, and verified them under the current CAs only. Until the next entry, each has a signature under the retired CA.
- **Rejected.** Storing each epoch's certificate, or having the parties sign again: both need the empty party if the rotation and the loss of the disk coincide, as after a theft.
- **Fix.** Retired CAs verify a stored certificate if its sender is one of the three signers. The sender's connection is authenticated under its current CA, and an epoch already copies the log from a single party. The sequencer's certificates, and those that any other member sends, still need the current CAs.
- **Test.** `empty_parties.empty_disk_with_new_authority`.
- **Cost.** None.
