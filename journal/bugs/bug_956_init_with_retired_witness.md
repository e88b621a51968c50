# Bug 956: the remedy of `init` for a retired witness failed, and a new `standby.toml` named a former witness

- **Found by** an independent test of the fixes of membership and failover, by a model.
- **Symptom.** After the tables `voters` were deleted, `init --witness` refused `standby.toml`. A regenerated `standby.toml` named a worker that was no longer the witness.
- **Cause.** A standby's file requires `voters`. A new file took the first worker that had that table.
- **Fix.** Both messages say to delete `standby.toml` too. A new coordinator file copies the other one's table.
- **Test.** `witness_choice.remedy_for_retired_witness` and `witness_choice.new_standby_file_after_moved_witness`.
- **Cost.** None.
