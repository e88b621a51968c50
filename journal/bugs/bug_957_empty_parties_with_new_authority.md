# Bug 957: two empty parties cannot verify another member's log after one has replaced its CA

- **Found by** an independent test of the fixes of membership and failover, by a model.
- **Symptom.** The successor joined by a vote. The other two parties lose their disks, keep their original federation files, and one replaces its CA. They wait for the replaced party.
- **Cause.** Their files lack the successor, so only another member answers. Its certificate has a signature under the retired CA, which `LogReplica::CommitEntries` accepts only from a signer.
- **Status.** Open; no fix has been tried. Accepting that certificate from any member would let a retired key vouch for entries. A fix should take only the successor's address and CA from the member, and then read the log from the successor.
- **Workaround.** Give the two parties the voted federation file and the successor's member file.
- **Test.** `joined_successor.two_empty_parties_with_new_authority`, an expected failure.
