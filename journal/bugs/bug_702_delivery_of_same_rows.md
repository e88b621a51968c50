# Bug 702: a delivery of the same rows permitted another answer

- **Found by** an independent test of disclosure, by a model.
- **Symptom.** Under `--allow-changing`, the owners deliver the same rows and the list gains one customer. The two answers differ by exactly its exposure. Other arguments of a template, and a run without an owner, had the same gap.
- **Cause.** The rules compared versions, and no owner compared a delivery with earlier ones.
- **Fix.** Each private snapshot is logged with a content ID: a hash of the multiset of its rows, under a key that only its owner has (`snapshots/content_id.h`). The histories of answers are indexed by the first version with that ID, so every rule on "the same snapshots" covers equal rows.
  The row hash is a sum, so an append adds to it, and `--replace` subtracts the replaced rows in one more job. Entries without an ID replay as before.

| Option | Verdict |
| --- | --- |
| Refuse the delivery | An unchanged table is legitimate, and its owner would count as late |
| The owner fails the batch, and logs nothing | An accepted query would lose its answer, and the failure shows the same bit |
| Name the equal predecessor in the log | Misses rows that return after a drop or a pruning |
| Log the ID only under an approval with `--allow-changing` | Misses an approval that follows the delivery |
| Permit no change at all on equal rows | Built first. It refused two ordinary nights on an unchanged table: a template with `$as_of`, and new exchange rates under `--allow-changing` |
| Take a delivery for another business date for new | Nightly deliveries all have one, so nothing would change for them |
| Also take the recipient's private table for unchanged by its ID | The row hash is not cryptographic, so a recipient can construct a collision. Its ID counts only where the owner has delivered again, where every change was permitted before |

- **What remains.** A delivery that changes any value is new, also in a column or group that the query does not read. An owner cannot judge that without the recipient's table, and two exact answers then differ by the customer. `approve` says so for `--allow-changing`.
  For the two ordinary nights, a new business date may have that date as an argument, and other values in a public table of the same row count. A recipient can exchange one customer of a public list that way; the log cannot tell such a list from rates, but the owners can read it.
  An owner that joins or leaves by a change of the policy needs no consent either, which is promised of routine events; on equal rows of all others, the two answers differ by its contribution.
  The first delivery after the upgrade has no ID to be compared with.
- **Cost.** Every organization learns that a table did not change. A report with changing inputs needs `--allow-changed-inputs` from an owner whose tables stay equal. `--replace` reads the replaced rows once.
- **Tests.** `controlled_inputs.delivery_of_same_rows`, `same_rows_in_other_deliveries` and `same_rows_for_new_dates`.
