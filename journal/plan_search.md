# Choosing plans by exact cost

**Problem.** At `fa74af5` an operator picked its method while it emitted gates, by a fixed order and thresholds, and joins followed the FROM clause. Nobody
could see which operator of a report sent its bytes. All figures here are `explain`'s at 2.4 billion rows. Other changes landed at the same time, so each gain is that of one decision on one
query, with everything else equal, unless stated.

[join_order.md](join_order.md) continues this entry: it replaces the greedy join order and the budget per batch.

## Options

| Option | Result |
| --- | --- |
| Analytic estimates alone (`ed06087`) | Credit 06 fell from 217 to 76 GB, but nightly 15 rose from 8.8 to 19.2, payments 17 from 643 to 847 and insurance 30 from 1,446 to 3,148. Nightly 15's two probe sides were estimated at 7.22 and 7.31 GB; the real difference is that one leaves the rows where the office can group them |
| Dynamic programming over such estimates | Not built. The first row shows that the error is in the model, not in the enumeration. A faithful model must know who knows each value, which of its two forms is used, its ring width (set by its consumers) and which operations coincide. That is `ProgramBuilder::Finish` written a second time |
| Estimates pick a default; a local search compiles alternatives and compares exact programs | Chosen. A trial of a typical report takes 10 to 30 ms. All three regressions above disappeared or were overtaken |

The price is compile time, and a search that changes one decision at a time: it misses a plan that needs two changes of which neither helps alone. The physical plan is recorded
during lowering, not built before it, and `secure/` still calls back into the compiler for owner groupings.

## What each change gains

| Change | Query | Before | After, GB |
| --- | --- | --- | --- |
| Trying the other probe side | nightly 15; nightly 24; credit 30 | 19.2; 6.9; 8.0 | 8.8; 4.7; 3.1 |
| Combining owners' rows below a join only if that lowers the rows per key | payments 13 | 170 | 111 |
| Not merging a window's total into a small aggregate that is needed anyway | payments 20 | 46.0 | 33.7 |
| Trying compactions from the root down | insurance 08; payments 27 | 194; 111 | 131; 67 |
| An aggregate on an index returns its groups to an owner's row, so that a secondary key can follow | prudential 24; credit 20 | 228; 41 | 68; 12.5 |
| `known_key_join`, for keys that the office knows on both sides | insurance 26; defaults within a parent group | 12.7; 36.5 | 1.5; 2.4 |
| The batch repeats the trials' choices | nightly, whole batch | 180 | 165 |

Trials by kind, with each query of nightly, credit, prudential and payments planned alone under approved sizes, and a budget of 1.5 s each:

| Decision | Trials | Wins | GB saved |
| --- | --- | --- | --- |
| Compaction | 78 | 18 | 139 |
| Key, and key lists | 38 | 4 | 58 |
| Join method or probe side | 79 | 6 | 41 |
| Late materialization | 9 | 6 | 28 |
| Pre-aggregation points | 63 | 3 | 5 |
| Aggregation method | 81 | 0 | 0 |
| Omitting a heuristic pass | 24 | 0 | 0 |
| Join order | 16 | 0 | 0 |

Aggregation estimates are thus good enough, and their runner-up is now tried only within 50% instead of 300%. The greedy join order was never beaten; what mattered was to make it independent of the FROM clause.

## What went wrong

- Compactions were first tried from the leaves up. The lowest one won against no compaction at all, took the index from the join above it, and hid the better point after that join.
- Decisions of the lowering were named by their estimates, so that the copies of an inlined CTE switch together. A batch has other partition counts, the names
  no longer matched, and the batch silently took the defaults: prudential cost 660 GB against 596 for its queries alone. The batch now repeats choices by operator.
- Payments still cost 995 GB as a batch against 747 for its queries. Equal inputs are one entry, and the first query's entry said that a key was nullable. Three later
  queries then failed to recognize their secondary keys, and sorted. Comparing a batch with the sum of its queries finds such defects.
- Work was counted in operations, but one transposition had one row segment per column, and took 90% of two slow compilations (13 and 12 s). It is now one segment.
- The minimum of two dates with 24 possible values tabulated all pairs in DuckDB at every level of a reduction: 7 s for credit 23. It is now a comparison.
- A budget of 6 s per batch made the search 54% of nightly's compilation. It is now 3 s.

## Not built

- One key list per owner across tables. A manifest describes one table, so the union's size needs a new published count. It shortens the index of all tables from 34 to about 27 million rows (estimate), but lengthens every list of a report on one table.
- Logging the chosen alternatives, so that nodes skip the search. Nodes compile at the same time, after an announcement, so that saves CPU time but little latency unless workers have fewer cores than the coordinator.
- Top-k by a tournament of chunks: about 8 words of the key per row against today's 9. A sampled threshold would save about 2.5 GB of nightly (both estimates).
