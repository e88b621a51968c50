# Views and macros

Thirty reports repeat the same definitions of exposure and default. Analysts wanted to write each once, and an owner must still approve exactly what runs.
The options below were reasoned about; only the chosen ones were built.

## Where definitions live

| Option | Consequence |
| --- | --- |
| In the schema | Each edit needs every organization's vote and a restart, and an analyst cannot make it |
| In included files | Nothing for PostgreSQL clients |
| In a file of the coordinator | A confirmed `CREATE VIEW` is lost with its disk |
| **In the log, per organization, or in a `--views` file** | Durable, and owners can read them. A record applies only to the state that it was checked against, so concurrent changes retry |

## How a query is expanded

| Option | Consequence |
| --- | --- |
| DuckDB's binder, with the definitions in its catalog | Each batch, approval and compilation must carry them |
| Edit DuckDB's syntax tree, and print it | Owners review text without comments or layout, template declarations are lost, and an upgrade of the printer ends approvals |
| **Replace tokens** | The result is an ordinary query, so approvals, templates and the compiler are unchanged. We must tell table names from others ourselves |

A view becomes a CTE, so DuckDB still resolves its name: a missed use is an unknown table, and a false one an unused CTE. Textual substitution can capture names in two ways. A query's CTE can hide
a table that a definition reads, and a macro's subquery can capture a column of its argument. Renaming would need the binder, so both are refused with the fix. A test compares expansions with DuckDB's own views and macros.

## Approval

The first design let `approve FILE` use the recipient's stored definitions. The recipient could then change a view between an owner's `--dry-run` and its `approve`, or before a routine
`approve` after a correction, and get any query approved. An owner now approves only text from its own files, or by `--id`.

The difference is by token, not by line, since a PostgreSQL client's query is logged on one line.
