# Bug 630: a view shadowed a table of a later policy

- **Found by** an independent test of the admitted limits, by a model.
- **Symptom.** A query on the new table `v` read the old view.
- **Cause.** Names were compared only when a definition changed.
- **Fix.** Each use of a view is compared with the policy in force, in the commands and the PostgreSQL listener.
- **Rejected.** Refusing the policy: it would miss `--views` files and the states in which a view is shadowing already.
- **Test.** `definition_names.table_of_later_policy`.
- **Cost.** A command that uses a view asks its coordinator for the policy. Reports on such a view are refused until it is renamed.
