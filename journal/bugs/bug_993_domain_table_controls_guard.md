# Bug 993: the publisher of a key's domain table controlled the guard

- **Found by** an independent test of the core, by a model. The fixer found the third form.
- **Symptom.** With `keys = [["customer"]]` and `domains.customer = "register.customer"`, and without any approval of the change:
  1. After the register shrank to 200 rows, a report that does not read `customer` released the total of a group's only customer.
  2. After the register dropped one customer, `SELECT sum(amount) FROM loans` failed exactly if that customer had a loan. 0.3.0 lacks this form.
  3. After the register shrank to 200 rows, an approved size was measured under `customer = 7`.
- **Cause.** A domain table is an input, and is checked, only for the columns that a statement reads. The guard and the selection of sizes read the current domain of any column, and an owner checked each column that the guard scans.
- **Fix.** Each query is imported, put under its rules, guarded and planned with a catalog that has only the domain tables of the columns that it reads (`IgnoreUnreadDomains`). An owner checks no other domain table.
  `CanSelectEntity` ignores all of them, since a measurement checks none. An unread key column with few values can be a category or the customers of small tables, so the guard counts both it and the key's next column (`MayBeCategory`).
- **Rejected.** Making the table an input leaves the first run and `--allow-changing` open. Judging by the manifests alone would stop counting the customers of tables that have at most 256.
- **Cost.** An unread category in a key, with a domain table, counts like one without a domain: a cell with one of its values is withheld. In small tables, a column without a domain that follows it in the key is an identifier. A listed domain avoids both. No plan of the workloads changes.
- **What remains.** The domain table of a column that the query reads still decides its kind; it is an input under the approval's terms, and must contain each owner's values.
  If one query of a batch fails on a domain, a query whose guard scans that column fails with it, which shows nothing more.
- **Tests.** `guarded_domain_tables`, of whose seven cases five fail without the fix; two are controls.
