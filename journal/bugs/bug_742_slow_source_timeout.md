# Bug 742: a slow source was reported as silent

- **Found by** an independent test of the sources, by a model.
- **Symptom.** The command exited with 3 if one batch of 16 MB took longer than `--timeout`.
- **Cause.** Only written files counted as progress.
- **Fix.** A connector reports each batch, listing page, manifest and 64 KiB of an object. PostgreSQL's batches have 8 KiB, and are joined into row groups. An Iceberg file is read batch by batch.
- **Test.** `test_rows_that_arrive_steadily_restart_the_timeout`.
- **Cost.** One reader of 2 million rows took 2.95, 2.84 and 2.23 s, against 2.78, 2.40 and 2.46 s, alternately on a loaded machine. An earlier pair, under more load, took 3.89 against 2.71 s.
