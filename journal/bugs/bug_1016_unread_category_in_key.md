# Bug 1016: an unread category with a domain table in a key withholds plain reports (open)

- **Found by** an independent test of the guard, by a model. It is a cost of the fix of bug 993; 0.3.0 releases these reports.
- **Symptom.** With `domains.currency = "fx_rates.currency"`, `SELECT country, sum(amount) FROM loans GROUP BY 1` is withheld if each country has one currency, and either `currency` leads a key,
  or it is a further column of a key and an owner has used `--hide-few-values`. A subquery on a table with such a key can be refused as detail.
- **Cause.** The guard ignores the domain table of a column that the query does not read, and `ListEntityColumns` then counts the column as an identifier.
- **Why it is open.** In the policy and the manifests, `keys = [["customer"], ["currency"]]` looks like `[["account"], ["customer"]]` in a small table with a register of customers, and likewise for a further column under `--hide-few-values`.
  Only the domain table's rows tell them apart, and their publisher can change them without an approval, which is bug 993. That leak is worse than a withheld answer. No change of the guard was tried.
- **Remedy.** List the category's domain in the policy. The error text and `docs/security.md` say so.
- **Test.** `guarded_domain_tables.unread_category_as_key`, an expected failure.
