# Why nothing on the guard's allow-list shows one row or one customer

## Problem

Four independent tests in a row bypassed the [guard](detail_term.md), each through a form that it admitted but could not judge: DOUBLE arithmetic that it took for linear, a constant term, a computed label.
Each earlier fix added a check. This one removes forms until the argument below fits a page.

## The list

1. Each hidden table is read once, through filters, projections and joins that repeat no summed row, by one aggregate.
2. Each filter conjunct, call condition, label and join key depends on one hidden column. That column is used as it is, or by its calendar period, and is compared only with constants.
   An identifier is only a join key. A summed column is compared only by order or with 0, once per conjunct.
3. Each call is a count, or a sum or average of one column times one moderate constant, under such conditions. There are at most 4 summed columns. None is a key, and none has two DOUBLE factors.
   Only a declared identifier has a distinct count. Among more than 5 counts and summed flags, it is the only one, and no flag is summed.
4. The customers are the identifiers of the hidden tables, and those in the `keys` of each joined private table. A subquery has none but the column that it matches, and what is matched with a customer is one.

## The argument

The claim is about a recipient that knows the query, its own and the public tables, and which rows exist, but no other hidden value.

- **Groups are disjoint (1).** A row is in one group, once. No two outputs differ by a row unless a condition says so.
- **Each output is a function of cell totals (3).** The conditions of all sums divide each sum, and those of all counts each count, with `x IS NOT NULL` for `count(x)` and `avg(x)`. Within a cell each of them has one result, so a call adds up a column or a count with one weight for all rows. Nothing is added to the column before the sum, so no rounding can give a row another weight, and
  a row adds nothing exactly if the column is 0 or NULL. Whatever follows the aggregate reads only these totals.
  Whether a sum is NULL depends on one more cell, the rows in which its argument is not.
  A distinct count is a sum over customers instead. So is every other count, and the guard tests their sums and differences per customer, or among more than 5 counts [the customers with one row](bugs/bug_869_distinct_count_among_many.md).
- **Each cell total has two customers, or none.** The guard tests the group, each cell, and in each cell the rows in which a summed column, or any sum or difference of them, is not 0.
  Otherwise the whole answer is withheld. Exchanging part of an amount between those two customers changes no output beyond the last bits of a DOUBLE sum, so neither value follows.
- **Counts may have a small cell that no combination isolates.** A linear combination of counts gives each cell a weight: a constant, plus a coefficient for each condition that holds. Two cells that differ in one condition cannot both have the weight 0 unless its coefficient is 0.
  If each condition that varies in the group has such a pair of cells with two customers each, every combination includes one of those, or weighs all rows alike.
- **No counts cancel a flag.** Any combination of counts gives all rows of a cell one weight. It can reduce a sum or difference of few-valued columns to one customer only if that is constant in each cell but for this customer.
  The guard requires a cell in which several customers differ from each small constant, or else that no cell has a single one ([bug 862](bugs/bug_862_flag_beside_two_counts.md)).
  Beside a distinct count, a customer's sum of a flag is one more of its counts ([bug 923](bugs/bug_923_overlapping_flags.md)). All signed sums of at most 5 are tested, and more are detail ([bug 960](bugs/bug_960_flags_among_many_counts.md)).
- **The query cannot make the other rows' values known (2).** That needs a cell in which one row is admitted for one reason, such as its ID, and the others for their value. No conjunct reads two columns, none joins two ranges of a summed column, and a lookup cannot read it.
  Each test of a summed column, even in a count, divides that column's cells. A cell's values of it are therefore one interval; if that is a single point, they are all that constant of the query.
- **A label is a value that two customers have (2).** It is a function of one column, so it cannot take one row's value by another column and be filled up by the others.
- **A removed group shows nothing.** Only a test of its labels or a minimum of an unconditional count exempts it from the guard. Its absence then says that it is small or absent.

The same summand (`lineage/summand.h`) and the same totals (`lineage/divisions.h`) serve disclosure rules and the feedback minimum. A rule must admit other arguments, since it also applies to detail, so it judges each of their terms as a summand.

## What the claim leaves out

| Case | Why no guard can close it |
| --- | --- |
| The recipient knows the other customers of a cell, or that they all have one value, or a relation such as `fee = amount / 100` or 12 rows per customer | An exact total minus what it knows is the rest |
| Two answers | Each approval is judged alone |
| A count or the outcome tests one row that the recipient can name by categories or in its own table | [Bug 694](bugs/bug_694_outcome_tests_chosen_row.md). `approve` says so |
| A customer that no key declares and no join uses | Nothing tells its rows from those of several customers |

## Options

| Option | Verdict |
| --- | --- |
| Subtract known terms from an argument | It needs to know what the recipient knows: `sum(x + y) - sum(y)` |
| `count(DISTINCT key)` per cell | Across owners it needs an index of all keys. `min(key) = max(key)` is the same test, and each owner computes its part alone |
| Keep variances | A mean and a variance give two values, and two extremes cannot tell two customers from three. They are detail |
| Differences of two columns only | `amount - paid - written_off` is as ordinary. All 40 signed sums of 4 columns are tested, and a fifth column is detail |
| Test every cell, also those that no call reads | It withheld `count_if(p)` if one row failed `p`, which the answer does not show |
| Compute all differences in DECIMAL(38) | The corpus test overflowed on HUGEINT extremes. HUGEINT, and wide DECIMALs with more than 18 decimal digits, are therefore exact only in the rows whose terms fit 38 digits. Elsewhere, as for DOUBLE, a difference below 10^-12 of the terms' magnitudes counts as 0 |

## Cost

Planned bytes for `examples/nightly` at full size, under the hybrid policy, measured before the `keys` of the recipient's table were counted, and the `unique` IDs beside them, which adds to the joins; [bug 611](bugs/bug_611_guard_cost.md) has current figures. Its customer key is a string.

| Report | With `--allow-detail` | Guarded, by the key's extremes | By those of its 32-bit hash (chosen) |
| --- | --- | --- | --- |
| A count and a sum per currency | 34 kB | 322 kB | 81 kB |
| Four columns per currency | 75 kB | 6.2 MB | 1.3 MB |
| A count and a sum per sector, through a join across owners | 0.38 GB | 9.6 GB | 2.9 GB |
| Three columns per sector | 0.74 GB | 82 GB | 18 GB |
| Four columns per sector | 1.04 GB | 245 GB | 51 GB |

Under the strict policy the last three plan 17.6, 35 and 74 GB instead of about 15. The earlier guard added 27% to 45% to such joins.

## Batches that were accepted before

An unfinished batch of log format 4 is compiled again after the upgrade, and its owners cannot be asked for `--allow-detail`.

| Option | Verdict |
| --- | --- |
| Run what is now detail without the guard | It shows more than was approved |
| Fail it | Safe, but an accepted query loses its answer, however harmless |
| Keep the earlier guard for it | It keeps the leaks |
| Count the cells that a rule would judge, with today's test for customers | Chosen (`lineage/earlier_cells.h`). The earlier list has already admitted the text. A label of a key and another column fails alone, as does a feedback total that adds a key |

That path lacks the argument above, and has an allow-list of its own ([bug 1014](bugs/bug_1014_earlier_batch_cells.md)). No batch of format 5 reaches it.
