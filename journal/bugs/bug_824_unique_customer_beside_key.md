# Bug 824: a `unique` customer ID was not counted beside another key

- **Found by** an independent test of the core, by a model.
- **Symptom.** With `unique = [["customer"]]` and `keys = [["account"]]`, the total of a sector's only customer, who has a row at each of two banks, was released under default terms.
- **Cause.** To save a test, two values of a key were taken to imply two values of each `unique` column. That holds only within one owner.
- **Fix.** A table with several owners counts all of its identifiers.
- **Cost.** One more minimum and maximum per cell for such a table ([bug 611](bug_611_guard_cost.md)). A cell of two banks' rows whose own IDs happen to be equal is withheld.
- **Test.** `guarded_declared_keys.unique_customer_beside_key`.
