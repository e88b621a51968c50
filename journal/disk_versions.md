# Electing a disk instead of a role

**Problem.** The voters' record says which coordinator was active, and whether the other has its writes. After a disk is restored or emptied, both statements are false, and the mirror then overwrote the only good state
([bug 667](bugs/bug_667_restored_standby_elected.md), [bug 668](bugs/bug_668_empty_coordinator_erased_mirror.md)).

| Rule | Why |
| --- | --- |
| Each mirrored write has a version: its term and a number. The passive coordinator stores it after the data, and the active one after that | A passive one with a lower version certainly lacks a write, so a write in flight never bars a takeover |
| A coordinator compares versions before its voter catches up, and at each poll | A restored disk implies a restart, which already reads both other voters |
| It stores that it is outdated | Once it has caught up with an exclusion, its next start does not read the other coordinator |
| An outdated coordinator does not serve. If only it is eligible, it obtains a term, declares the mirror current and resigns | The election and its proofs stay as they are. A coordinator that cannot start uses the same handover |
| Nothing is mirrored to an excluded voter | A backup from within the exclusion would start without a comparison. Spin found this; it was not suspected |
| A disk without a version is newer than an empty one. Between two such disks, the longer ledger goes first | Release 0.3.0 wrote no versions |
| A corrupt or lost version is neither newer nor older | Otherwise one changed bit would elect a stale mirror. The empty file `voter/has_state_version` tells a lost one from a disk of release 0.3.0; the first version lacked it |

| Option that lost | Why |
| --- | --- |
| The version in the voters' record | Each write would need a majority, and a sync at the witness |
| A version once per second | A backup from the last second would tie with the intact disk |
| The ledger's size as the version | A superseded coordinator may have a longer ledger than its successor |
| Letting the newer coordinator elect itself | An excluded voter would count in a quorum |
| Also merging the ledger lines that a superseded coordinator did not mirror | A flush that fails is repeated with the same counts, which would double |
| Keeping every value that the mirror removes | Purged answers would stay on the disk. Values can be restored from other nodes |

None of these was built.

**Model.** `tests/models/coordinator_disks.pml` has three terms, two writes with a crash at each step, two exclusions, and one disk that is emptied or restored to any earlier state: 6.3 million states.
The voters are one reliable record in it. It omits damaged files, and a restart of the passive coordinator between its response and the active one's sync of the version.
