# Bug 715: open cursors kept unbounded memory

- **Found by** an independent test of capacity, by a model.
- **Symptom.** 16 cursors of one session kept 3,909 MiB in the coordinator.
- **Cause.** A result was limited in values, not bytes, and a portal kept it after the query had released its slot.
- **Fix.** A result on answer tables has at most 256 MiB of text. Suspended portals share 1 GiB, and a finished portal frees its rows.
- **Test.** `SessionTest.OpenPortalsShareAMemoryLimit`.
- **Cost.** A cursor above the limit fails with `54000`.
