# Bug 194: a disclosure rule releases facts about single contributors

**Found by** an independent test of the fixed disclosure checks, by a model. **Open.** No fix was implemented.

- A union with another owner's table, grouped by a joined copy of the rule's column, lists the customers without a large loan. Only plain copies of that column are tracked. Treating every joined column as a copy would silently drop
  the deposits from a union of loans and deposits by kind. A fix could use the manifests, to release a group without contributors only if its keys have few values.
- `sum(CASE WHEN customer = k THEN amount ELSE 1000000 END)` gives each customer's total. The other contributors add a known constant, which the rule counts as a contribution. A total less one customer does the same.

**Tests.** `joined_series.rule_with_union_grouped_by_joined_key` and `joined_series.rule_with_constant_for_other_contributors`, which are expected to fail.
