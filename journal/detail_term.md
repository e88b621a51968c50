# A guard on shares and a term for detail, instead of a deny-list

The allow-list has since [shrunk](guard_allow_list.md).

## Problem

The [row-level check](row_level_check.md) looked in a query's text for groups of one row. It grew to 6,983 lines, and each independent test found further phrasings that passed (bugs 101, 375, 477, 571, 572, 583).
`WHERE name = 'X'` has the form of `WHERE city = 'X'`: only the private rows tell them apart.

## Options

| Option | Verdict |
| --- | --- |
| Patch the deny-list | It fails open, and its last round of fixes added 43 bugs |
| Remove small groups on shares | Changes answers. It stays an owner's disclosure rule |
| Require a term for every query | Sound and short, but then a term says nothing |
| Count on shares what an allow-list can describe, and require a term for the rest | Chosen. The allow-list and its rewrite have about 630 lines. `src/` lost 5,574 |

Of the old directory, there remain the wording of reports, the refusal of plain listings, and the selection of size statistics. The last was rewritten; it lists the same 236 statistics as before for six nights.
The compressed columns of large public tables left the log, since only the deny-list read them.

## Differences and weights

A count per group misses `sum(x) - sum(x) FILTER (id <> 7)`. With linear calls, everything that the recipient can compute is a function of the totals of the cells that the calls' conditions form, so the guard counts cells.
It also counts the nonzero values of each column, because a sum of one loss and 999 zeros is that loss.

| Way to count cells | Bytes at full scale, hybrid | Verdict |
| --- | --- | --- |
| One `count(*) FILTER` per cell, in the same aggregate | Lending per sector without exchange rates: 639 MB, and 740 MB with the count | Chosen, for at most 4 conditions per total |
| A grouping by cell, which could also treat each value of a weight as a cell | `q08` with a cell per currency: 7,955 MB instead of 1,060 MB, or 5.8% of the night for one report | A weight is detail |

Both were planned from SQL that spells the counts out. The price of the choice is that a total in EUR needs the term.

## Cost per night

`GuardCostTest` removes every `allow_row_level_release`, and guards each report that is no detail. The figures precede the last two restrictions below, which can only make more reports detail.

| Night | Reports without the term, of 30 | Hybrid | Strict |
| --- | --- | --- | --- |
| `nightly` | 1 | +12 kB | +12 kB |
| `systemic` | 5 | +0.4% | +0.3% |
| `insurance` | 6 | +0.5% | +0.6% |
| `register` | 7 | +3.4% | +3.3% |
| `commercial` | 3 | +0.4% | +0.3% |
| `payments` | 4 | +0.4% | +1.0% |

These are small mainly because most reports are detail. A guarded report of `register` that joins across owners costs 27% to 45% more. The sixth error class adds about 45 bytes to every query.

## Wrong guesses

- A total per key counted as detail only for keys of hidden tables. The 50 largest company groups of the recipient's register were then guarded, for 24 GB more, and `register` cost 5.1%. That is a list per counterparty too, and is now detail.
- The guard repeats the conditions of `HAVING`, so that a removed group withholds nothing. An outer condition then overflowed on a row that an inner one removes; the corpus test found it. A condition that can raise an error no longer exempts a group.
- For `greatest(x, 158)`, the cell `x >= 158` let a row that equals the limit hide the only row above it.
- An independent test by a model found two leaks in the first version. Any `HAVING` exempted the groups that it removed, so under `count(*) FILTER (name = 'X') = 0` the missing group was that row's; now only labels and minimum counts exempt.
  And `sum(amount - paid)` gave the one loan in arrears, as did `id = 7 OR amount = paid`; the guard now counts nonzero arguments, differing pairs of columns, and the rows of each disjunct.
  A second test spelled that disjunction with `NOT` and `CASE`, and let a disclosure rule remove the chosen row's group. A conjunct over a summed and another column is now detail, as is any chosen cell under a rule.
  A third put it into `IN`, `EXISTS` and a left join, so that rule now follows a joined column to its join key, and covers subqueries and groups.
- A filter alone was no guard at a single owner: DuckDB evaluated `HAVING` first. Each result of the aggregate now raises the error too.
- To withhold a lone `count(*)` of 1 tells the recipient exactly that, so it is released.

## The recipient's inputs

The guard sees one answer. Two nights on repeated rows, with one customer more on the recipient's list, gave that customer's total (bug 100). From log format 4 on, a run must read the recipient's snapshots
of the last answer, or ones that the approval knew, unless the owner has named the table in `--allow-changing`.

| Option | Verdict |
| --- | --- |
| Make `--pin-inputs` the default | An approval could no longer precede the recipient's first snapshot |
| Let `--allow-detail` imply the exception | 29 of the example's 30 reports need that term, the watch list's among them, so nothing would be fixed in practice |
| Exempt a query with a disclosure rule | A rule judges each answer alone, and both lists pass it |
| Fix the inputs at the first answer, with a term per table | Chosen |

## What stays open

Two rows pass, so whoever knows one learns the other. Whoever knows that the groups have 80 rows learns that of one row from `HAVING count(*) FILTER (id <> 7) >= 80`. With the term, a query can show every row, where the deny-list refused many such texts; only a plain listing is still refused.
An aggregate over a union is detail, and so is one over a table that the recipient co-owns without an `owner_column`.

On three nights of 30 banks, the guard now exceeds its 5% ([bug 611](bugs/bug_611_guard_cost.md)).
