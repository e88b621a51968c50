# What the independent checks found

Each check was done without the authors of the code that it covers. The project's own tests had passed before each.

## The promises, as a user

An independent driver ran 115 schedules with 297 faults against the package, and found four violations that the fault suite had missed in 511
schedules. Three had one cause: the documented procedure says to replace the next disk once `doctor` passes, and `doctor` trusted cached
replica counts and never read the data. 

| Finding | Change |
| --- | --- |
| `doctor` passed right after a wipe; wiping the second worker lost the snapshot | `doctor` asks the current processes |
| `doctor` counted a corrupt segment, and did not read output shares | It verifies and repairs both, and parties scrub output shares |
| A repeated submission failed once its snapshot was dropped | The batch ID is looked up first |

After the changes, the same driver passed 33 schedules with 89 faults at `fc3c7a8`. The fault suite's seeds 1001 to 1512 had one violation at `28fa080`
(a damaged SQLite header was not treated as corruption), and none at `fc3c7a8`.

## The invariants, by reading

No leak was found in the protocols. The findings were in what an owner approves.

| Finding | Change |
| --- | --- |
| A public table that only supplies a domain was not pinned. Its publisher could remove a value and learn from the error class whether an owner has it | Such tables count as inputs |
| `approve` described one plan, but later manifests could switch to a hybrid index | Disclosures follow from the SQL and the policy |
| Filters, join keys and orderings on hidden columns passed the row-level check | They count as indirect sources. `DISTINCT` and `EXISTS` still pass, as aggregations |
| State directories were world-readable; a policy edit let manifest bounds shrink; a manifest could not be previewed | Fixed as stated |
| `repeat` with a private count took 13 GB | The count must be a small constant |

The review did not cover the secret operators, expressions and circuits.

Breaking a window's ties by its other input columns was tried, so that the internal row order would not show. It was dropped: those columns
can hold what the query hides, such as a total whose rounded value is the sort key. Every deterministic rule shows some order.

## Reports written without knowledge of the compiler

| Set | Commit | Exact on the first try | Refused | Wrong |
| --- | --- | --- | --- | --- |
| Insurers | `28fa080` | 33 of 40 | 7 | 0 |
| Brokers | `67b8d8a` | 37 of 40 | 3 | 0 |
| Energy suppliers | `f822f72` | 38 of 40 | 2 | 0 |

The counts are the same with and without an annotation. Row values, `RANGE` offsets, `ASOF` joins and functions of group keys were added between the
first two sets, and `string_agg`, lists, `generate_series` and interval joins with further conditions before the third. A model wrote each set.
Both refusals of the third set were many-to-many self-joins whose aggregates read both sides ([the fix](ranked_joins.md)).
In the first two sets, and in TPC-H, the annotation saved under 1% of the bytes: row-level relations with several keys are not laid out by the
visible key, and fall back to oblivious sorts.
