# Bug 751: the documents contradicted each other, and had dropped promises

- **Found by** a comparison of the documents of 0.2.0 and 0.3.0 with the requirements, by a model.
- **Symptom.** 13 contradictions, and 17 promises of 0.2.0 that 0.3.0 had dropped or weakened.
- **Cause.** A feature changed its own page but not the others, and shortening the manual removed promises along with detail.
- **Fix.** Each item was compared with the code. A promise that the product keeps is stated again. One that it does not keep is unchanged, and open below.
- **Test.** None reads the manual. The lines name the code or the test that was read; none was run for this change.
- **Cost.** None.

## Contradictions

| | Subject | Result |
| --- | --- | --- |
| 1 | Lost answers | Bugs 665, 673 and 674 replicate the shares, and keep them through a departure. `log.md` and `failover.md` state the same condition. **Open:** they are lost once two parties lose all replicas, of which a replaced party is one until the repair |
| 2 | Answers before the catch-up | Bug 709 ends the purged answer. Both passages of `log.md` name the stored outcomes |
| 3 | An outage fails a query | Bug 737 ends the failure after a replacement, and `failover.md` lost that caveat. Bug 816 ends that after a restore of only the workers to before a compaction. **Open:** a rerun that a policy change overtakes (bug 817) |
| 4 | Partial answers | Bug 645 has two parties confirm the outage, and bug 644 keeps the complete answer in its table. The omission is labelled, needs consent, and was announced; no edit |
| 5 | Lost progress | `runtime.md` now names the suspension, the replacement and the upgrade. **Open:** they discard the checkpoints. No fix has been tried |
| 6 | Single rows | I7 already excepts `--allow-detail`, and is unchanged. **Open:** a count or the outcome can test a row that the recipient knows (bug 694), which `security.md` says and I7 does not |
| 7 | What leaves an organization | I1 covers bytes to other organizations, so `alerts.md` now says to post to one's own server. Manifests, approved sizes, overflows and timing stay listed as public. **Open** against the literal requirement that only shares, outputs and annotated columns leave |
| 8 | The reference | Bug 625 makes large sums exact. `invariants.md` now names disclosure rules and corrected answers, as `commands.md` does. `reference.py` and the measured nights do use stock DuckDB; no edit. **Open:** `tercet reference` applies neither the rules nor the corrections |
| 9 | Storage | `security.md` names encryption at rest; `log.md`, `snapshots.md` and `local_stage.md` no longer assume two replicas; `log.md` and `operations.md` name the ledger's mirror |
| 10 | Revocation | `approvals.md` distinguishes a logged revocation from a deposited one, and `log.md` has the count with a standby party (`deposits.cc`) |
| 11 | Policy adoption | A vote needs all, and replaced files the three parties. `nightly.md` adds that an owner's snapshots and approvals carry over only once it runs that policy (`carry_over.cc`) |
| 12 | Replacement | The table of `nightly.md` has `standby_party`, `late_owners` and `magnitudes` (`policy_change.cc`). Bug 815 lets a former recipient read the log after a replacement |
| 13 | Figures | `benchmarks.md` separates the script's failure threshold from the target, and `performance.md` says which commit is later. **Open:** the missed targets of 10 s, 3 s and 140 s, which need speed work |

## Dropped or weakened promises

| | Subject | Result |
| --- | --- | --- |
| 1 | Catch-up | The changelog announced stored answers during an outage, and bug 709 made them safe; no edit |
| 2 | Row-level refusals | The changelog announced `--allow-detail`, and bug 691 refuses encoded listings under it; no edit |
| 3 | Each run's check | Stated again in `approvals.md` (`ScreenBatch`; `indirect_releases.template_argument_outside_of_sample`) |
| 4 | Consent to omission | The changelog announced the rule, and `--pin-all-inputs` still requires the others' consent; no edit |
| 5 | Revocation | The changelog announced it. Three parties still sync while the log runs; no edit beyond contradiction 10 |
| 6 | Answer durability | As contradiction 1. `log.md` promises more than 0.2.0 did, and bug 673 ends the loss by a departure |
| 7 | The reference | The changelog announced it; no edit beyond contradiction 8 |
| 8 | Ties | Bug 623 restored "or none" in the product and in `sql.md` |
| 9 | Repair times | Stated again: retries within 6.4 s (`retry_delay.h`), verification every 10 s and a lost segment list after 15 s (`node.h`). For `--on-workers`, the 10 s of `worker_loss.cc` replace "about 25 s", which was not measured again |
| 10 | Input checks | All three are stated again in `snapshots.md` (`CheckFileUnchanged`, `parquet_checksums.cc`, `WarnOfKeptRows`) |
| 11 | Deletion | Stated again in `snapshots.md` (`snapshot_garbage.cc`) |
| 12 | Temporary files | Stated again in `local_stage.md` (`exchange.h`; `recovery.corrupt_spill_file`) |
| 13 | Output directory | Exit code 3 is stated again in `commands.md` (`main.cc`). The changelog announced that the directory changes only once all answers are fetched, so a command that fails before that leaves the earlier ones |
| 14 | Former recipients | Stated again in `log.md` (`former_recipients.answer_after_later_policy_and_lost_disks`). Bug 815 extends it to the time after a replacement |
| 15 | Upgrade | The changelog announced both steps; no edit |
| 16 | Checkpoint granularity | Stated again: 300 rounds in `runtime.md` (`assign_phases.h`), and the 10% at which `recovery.py` fails in `benchmarks.md` |
| 17 | Fault checks | Stated again in `fault_testing.md` (`stale_input` in `checker.py`) |
