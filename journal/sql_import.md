# Importing SQL and printing it back

## Problem

DuckDB is the specification, so its binder must decide names, types and implicit casts. Its JSON plan is an internal format in
which a missed field is a wrong answer, and it flattens correlated subqueries into a form that is expensive on shares.

## Which plan to import

| Option | Finding |
| --- | --- |
| The syntax tree | Would need a second binder that matches DuckDB's cast rules. Not built |
| The optimized plan | Statistics of empty tables remove scans, filters move into `table_filters`, and duplicate-eliminated joins survive in 6 of the 22 TPC-H queries (measured in a prototype) |
| **The bound, unoptimized plan** | Typed and independent of data. Needs its own decorrelation |

Each reader lists the keys that it understands and refuses any other key with a value. That paid off at once: DuckDB flattens a
correlated `LIMIT` with a filter that has a `projection_map`, which had been assumed to come only from the optimizer. The query was
refused instead of reading shifted columns.

## Decorrelation

DuckDB's form joins the subquery with the *domain*, the distinct correlated values of the outer rows. On shares that is a secret
`DISTINCT` and one more join per occurrence, and an ungrouped aggregate reads the domain twice.

| Option | Finding |
| --- | --- |
| Keep the domain | Always right. Three scans of the outer table for one correlated `max` (measured on the plan) |
| Match the known shapes of `EXISTS` and scalar aggregates | Each new shape needs a pattern. Not built |
| **Pull predicates up through a placeholder, and fall back to the domain** | One recursive function. No copy of the outer side in the nightly reports or TPC-H |

The placeholder is needed because importing the domain eagerly copies the outer side, which contains the previous subqueries: 2^k
operators for k subqueries. For the same reason the fallback skips earlier subquery joins when it copies.

`IN` and `ANY` are three-valued. One join on `a = b OR a IS NULL OR b IS NULL` would compare all pairs, so the importer emits up to
three equi-joins: a match, a NULL on the inner side, and any row. Under `WHERE x IN (...)` only the first remains.

### What random queries found

3,000 seeded nestings of subqueries were compared four ways: original and printed SQL, each with DuckDB's optimizer on and off. The
first 259 written queries had all passed.

- 12 wrong answers had one cause in the importer: `HAVING` did not make a scalar subquery NULL if its value was a bare aggregate
  other than `count`.
- 8 came from DuckDB 1.5.1's `top_n_window_elimination`, which on the printed `row_number() <= 1` returned wrong rows or raised an
  internal error. Owners run printed SQL, so that optimizer is disabled in every database. Its cost on large inputs was not measured.
- 1 failed inside DuckDB's own optimizer on the original query.

## AVG after pre-aggregation

`sum / count` is not DuckDB's `AVG`: for integers of 32 bits or more and their `DECIMAL`s it divides in x87 `long double` and
rounds again to `DOUBLE`. About one quotient in 2,000 to 4,000 differs in the last bit (estimate), which a later `ROUND` can expose. SQL has no such
type, and ADBC cannot register a function, so the printer computes the 64-bit significand with `UHUGEINT` arithmetic. It equals
`AVG` in every bit on 20,000 groups for each of 8 types (measured). DuckDB on ARM has a wider `long double` and could differ there.
