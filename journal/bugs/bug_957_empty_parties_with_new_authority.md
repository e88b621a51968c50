# Bug 957: two empty parties could not verify another member's log after one had replaced its CA

- **Found by** an independent test of the fixes of membership and failover, by a model.
- **Symptom.** The successor joined by a vote. The other two parties lost their disks, kept their original federation files, and one replaced its CA. They waited for the replaced party.
- **Cause.** Their files lack the successor, so only another member answers. Its certificate has a signature under the retired CA, which `LogReplica::CommitEntries` accepted only from a signer.
- **Fix.** If the policy lacks the successor, any member's stored certificate may use a retired CA, provided that a current CA verifies another of its signatures. That signature covers the chain, and so the vote that supplies the successor's CA. Two of the three signatures thus rest on no retired key.
- **Rejected.** Taking the successor's address and CA from the member would let that member name any key.
- **Limit.** If both parties have replaced their CAs, no current key vouches for the log. They then need the voted federation file and the successor's member file.
- **Tests.** `joined_successor.two_empty_parties_with_new_authority` and `RetiredAuthorityTest.*`.
- **Cost.** None.
