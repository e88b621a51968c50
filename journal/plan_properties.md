# Row bounds, uniqueness and widths

**Problem.** Every shared relation is padded to a public bound, and every sum runs in a ring as wide as its proven range. A bound
that is too small is a wrong answer; one that is too large is bytes. The lowering asks four questions: is this unique, how many
rows, how many distinct values, and how many rows per key.

## Options

1. One recursive function per question, with a rule per operator. Rejected on paper: the questions call each other (a join's
   rows need the other side's rows per key, which needs uniqueness through earlier joins), and projected-away columns matter.
   The register joined with the stress scenarios is unique on (counterparty, scenario) only through sector and rating, which
   are no longer outputs.
2. **Chosen:** one graph of functional dependencies per node, over variables that include hidden columns, row identities, owners
   and declared keys, each with a bound on its distinct values. All four questions become "the cheapest set of variables that
   determines these". Outer joins add one variable, "is padded", to every dependency of their NULL-supplying side.

The cheapest set is NP-hard to find, so the search is greedy, restarted with each of the 16 largest variables as a fixed member. Without the
restarts it would drop the declared key (counterparty, currency) in favor of counterparty x 20 currencies. Any set that it returns
gives a sound bound.

## What the graph got wrong or missed

- A full join's row is determined only by both sides' rows, so its bound was their product: 9,449,476 for two unique inputs of
  1,536 rows in q22 (measured). It now has a rule of its own: one side's left join, plus the other side.
- The first search tested every candidate in every restart. A chain of 20 left joins, or 800 `OR` terms over both sides of a join, then
  took more than 40 s to optimize. It now bisects for the next needed candidate, and stops once it cannot win.
- `rank() <= 10` needed no rule. The filter narrows the rank's range, and (partition, rank) determines the order keys, so the
  bound is 10 per partition exactly when the order has no ties.

## Widths of sums

Interval arithmetic alone multiplies by a row count at each level of aggregation. For a nightly sum that is 60 bits per value,
plus 28 for a bank's rows, plus 24 for the keys: 112 bits (estimate). The analyzer also bounds the sum of magnitudes over all rows,
which no regrouping increases. That gives 92 bits, sign included, at 2.4 billion rows (measured on the compiled plan).

## Checking

The tests evaluate every node of every optimized plan in DuckDB, local nodes per owner, and compare ranges, domains, lengths,
nullability, and the distinct counts and group sizes of all column pairs with the derived bounds.
