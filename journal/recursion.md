# Recursive CTEs

## Problem

Insurance 28 rolls a register up to its ultimate parents, and was refused, although the recursion reads one owner's table.

## Options

| Option | For | Against |
| --- | --- | --- |
| A recursive operator that DuckDB runs | Any depth | Every pass and the distributed local stage must learn it; it gathers the table in one task; it has no row bound |
| A union of one chain per depth | No new operator | Joins grow with the square of the depth |
| **Nested unrolling**, R(i + 1) = anchor UNION step(R(i)) | Linear; works across owners; bounds follow from the existing analysis | A depth limit; a second chain to check it |

A union has no key, so the roll-up would join many-to-many. Assuming a key and checking it at run time would fail valid closure tables. The importer
proves the key by induction for the two usual forms, and states it with a grouping or a row number that changes no row.

## What failed

- A depth check as a filter on the result is unsound: a later `WHERE parent_id IS NULL` may move below it and remove the rows that are too deep.
  The check is a count in a separate chain.
- DuckDB's filter pushdown did not finish within ten minutes on twelve nested unions and joins. The SQL printer now materializes a union above every
  third join, and the test query runs in two seconds.

## Cost

On a register of 10 million rows and depth 3, `tercet dev run` took 54 s for the walk down and 52 s for the walk up (one run each; two workers, an
-O1 build, a busy machine). Both answers equalled DuckDB's, whose own recursion took 2.6 s for the walk up. The unrolled plan has 25 joins
whatever the data's depth, so a lower `limits.max_recursion_depth` removes joins in proportion. Stopping at the first empty step would need
the recursive operator.
