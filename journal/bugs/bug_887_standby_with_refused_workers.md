# Bug 887: a standby party with only refused workers replaced a party

- **Found by** an independent test of the fixes of the server, by a model.
- **Symptom.** The standby party had restarted its coordinator first after `set-key`, and replaced a party whose worker was down. No batch could then run.
- **Cause.** Since bug 874 a refused worker counts as present, also where the standby party asks whether it could do the work.
- **Fix.** At the standby party, only a live worker counts.
- **Test.** `refused_workers.standby_with_only_refused_workers`.
- **Cost.** None.
