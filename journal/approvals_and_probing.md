# Standing approvals without probing

## Problem

Under `fa74af5` the office changed one row of its register, reran an approved report, and subtracted: it read six banks' exposure to one customer exactly. Choosing a superseded snapshot did the same for 98 customers.
`SELECT DISTINCT` passed 1,000 of 1,000 private rows through the row-level check. Unattended nights, identical reruns and reruns after a correction must still need nobody.

## Which runs an approval covers

| Option | Verdict |
| --- | --- |
| Pin the recipient's inputs by default | Exchange rates change nightly, so six banks would approve nightly |
| A budget of N answers per day | Two answers suffice, and a correction would use it up |
| Each owner keeps a private history and fails the batch | A wiped owner forgets, and a batch is accepted before it is refused |
| A rule of the log's state machine | Chosen. Every organization derives the history from the log, and of two racing batches the first wins everywhere |

The history is keyed by query, recipient and one owner's versions. Each of these was a second way to vary an input:

- The exact and the normalized text had separate approvals, and so would have had one answer each. They share an ID.
- Two bindings of one template in one batch are not in each other's history. The log refuses that.
- A submitter could write the old record format. The format of a log only rises.
- Runs with and without a bank differ by that bank's data. The consent of the others does not protect it, so it must consent to the second answer. The first version of this rule covered only `--without`,
  and missed a bank that leaves, because snapshots now outlive that change.

Consent is a repeated `approve`, not a new command. It counts only if it follows both the previous answer and the recipient's new snapshot, so a script that approves every morning grants nothing in advance.

## The row-level check

| Option | Verdict |
| --- | --- |
| Refuse every grouping by a function of a hidden column | Refuses q02, q04 and q06, which group by CASE and by quarter |
| Accept only groups whose public bounds give at most 256 values | `year(d)` and `days // 30` have no such bound without a declared range |
| Require a minimum group size on shares | Changes answers, so it must be an owner's explicit rule |
| Trace a resolution per source column: exact, a bucket of some width, or low-order residues | Chosen. `x // 1000` and `x % 10` each pass, but `floor(x / 100)` with `x % 100` does not |

The first version refused its 30 test phrasings. Of 24 further ones, written to evade it, 14 passed: `HAVING count(*) = 1`, scalar subqueries, `BETWEEN k AND k`, a join with fewer than 256 constants,
row numbers within a key, and factors that were no literals. All are refused now but two: a division by an aggregate that equals 1, and `any_value`, which the importer turns into `min`. `min` and `max` per declared key stay accepted: q04 needs extremes, and a sum per key tells as much about a
customer with one loan. Of 20 ordinary bucketed reports, one is refused, as specified: daily counts over an open range of dates. The widths in `docs/security.md` are a judgment, not a measurement.

An independent review tried about 50 more. Equalities under `OR`, in an `IN` list, in a `FILTER` or written as `a - b = 0` passed, as did `nth_value` per key; they are refused now. Such equalities are followed for one step only:
`payer = x OR payee = x` does not make payer and payee equal. Range joins stay accepted, because a join with a calendar is one. The review also found that `explain` advised
`keys = [["opened", "amount", "note"]]` for a refused `SELECT DISTINCT`, which exempts those columns. It no longer advises keys for a row-level refusal.
