# Bug 643: a rerun omitted an owner that had pruned the date

- **Found by** an independent test of a supervisor's nightly work, by a model.
- **Symptom.** A rerun of an old date gave a partial total at once, although the bank had delivered on time.
- **Cause.** `ListMissingDeliveries` did not tell a pruned delivery from none.
- **Fix.** The log keeps a pruned delivery's position, so `FindPrunedDate` finds it. No term for late owners applies to that owner, and the run reports the delivery as missing.
- **Test.** `punctual_owners.pruned_delivery`; `pruned_delivery_of_earlier_date` is its control.
- **Cost.** Such a rerun fails at its deadline. `--without` still gives the partial answer.
