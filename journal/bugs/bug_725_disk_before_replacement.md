# Bug 725: a disk from before the replacement did not start under the new file

- **Found by** an independent test of failover, by a model.
- **Symptom.** The coordinator exited with "computing_parties cannot change".
- **Cause.** The stored certificate's signers were compared with the file before the node could read the `replacement` entry.
- **Fix.** If one replacement explains the difference, the coordinator starts and only reads that entry. Until then it promises no epoch, runs no sequencer and is not ready, so edited files alone form no quorum.
- **Tests.** `standby_party.old_disk_with_file_of_successor`, `restored_parties_with_file_of_successor` and `edited_files_replace_no_party`.
- **Cost.** A file that wrongly exchanges one party now gives a coordinator that waits and names the cause, instead of one that exits.
