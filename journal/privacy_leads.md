# Leads on privacy

Each came from a model's reading of the code, and was tried on running nodes.

| Lead | Trial | Result |
| --- | --- | --- |
| Query IDs have 48 bits | A birthday search over 60 million texts found four pairs of a count and a per-customer report with one ID | Approvals use the whole hash, and `approve --id` refuses the ambiguous ID (`chosen_inputs.colliding_query_ids`). A policy change confused the two texts, which is bug 275 |
| `approve` samples 16 arguments of a template | A permitted argument outside the sample isolated one row | The run is refused, since each batch checks its bound text (`indirect_releases.template_argument_outside_of_sample`) |
| `UNPIVOT ... COLUMNS(*)` skips the comparison of syntax trees | 26 expressions with comments, continued strings and unusual white space, with and without it | The comparison is skipped, but `approve` gave each pair one verdict. The check of the tokens covers both (bug 82) |
| A public recursion bypasses the guard of size bounds | Recursions that give one customer or a threshold, before and after a new public snapshot | No size of one customer, and none for the later rows. The control without a recursion was bug 263 |
| A recipient in `visible_to` gets the rows per key | `SELECT customer_id, count(*) ... GROUP BY 1` | It reads no hidden column, so each owner's plain approval releases it, as in release 0.3.0. The key index still shows no count. `approve` now says that the answer can (`template_review.answer_of_visible_columns_is_described`) |

The other leads became bugs 96, 178 and 201.
