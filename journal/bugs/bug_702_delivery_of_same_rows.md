# Bug 702: a delivery of the same rows permitted another answer

- **Found by** an independent test of disclosure, by a model.
- **Symptom.** Under `--allow-changing`, the owners deliver the same rows and the list gains one customer. The two answers differ by exactly its exposure.
- **Cause.** The rules compared versions, and no owner compared a delivery with earlier ones.
- **Fix.** While an owner has an approval with `--allow-changing`, each delivery of that query's tables names its earlier snapshots with the same multiset of rows (`snapshots/equal_snapshots.h`). If all private inputs that the recipient does not control have the rows of an earlier run, the term permits no change (`CheckEqualDeliveries`).
  The row hash is a sum, so an append adds to it, and `--replace` subtracts the replaced rows in one more job. Entries that name no version replay as before.

| Option | Verdict |
| --- | --- |
| Refuse the delivery | An unchanged table is legitimate, and its owner would count as late |
| The owner fails the batch, and logs nothing | An accepted query would lose its answer, and the failure shows the same bit |
| Log a keyed hash of every private snapshot | Built. It showed whether any table had changed, without consent ([bug 858](bug_858_log_shows_unchanged_table.md)) |
| Count equal rows as the same snapshot in every rule | Built. An independent test by a model found that one unchanged bank then blocked ordinary nights, runs with `--without` and the night after them |
| Permit no change at all on equal rows | Built. It refused a night with new exchange rates |
| Take a delivery for another business date for new | Nightly deliveries all have one, so nothing would change for them |

- **What remains.** If any owner's delivery changes any value, the night is new, also for a column or group that the query does not read. Two exact answers can then differ by the customer, and `approve` says so. An owner whose approval lacks the term does not compare, so its deliveries are always new.
  [Bug 878](bug_878_other_argument_on_equal_rows.md) extends the comparison to templates and to runs without an owner.
  On a new business date, a public table may have other values in as many rows. A recipient can exchange one customer of a public list that way; the log cannot tell such a list from rates, but the owners can read it.
  The row hash is not cryptographic, so a recipient can construct another private list that counts as unchanged.
  A delivery that precedes the approval counts as new until a later one has its rows. An approval of an earlier release, whose `approve` did not announce the disclosure, starts no comparison. Snapshots of an earlier release have no digest, and a coordinator with a new state directory has none of the dropped ones.
- **Cost.** Under that term, every organization learns that a table did not change. A changed list on a night on which no owner's rows changed needs a new approval. `--replace` reads the replaced rows once.
- **Tests.** `controlled_inputs.delivery_of_same_rows`, `same_rows_in_other_deliveries` and `same_rows_for_new_dates`.
