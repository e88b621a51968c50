# Bug 194: a disclosure rule releases facts about single contributors

**Found by** an independent test of the fixed disclosure checks, by a model. **Partly fixed.**

- A union with another owner's table, grouped by a joined copy of the rule's column, listed the customers without a large loan. Only plain copies of that column were tracked. Now, if a filter, join or group reads
  the column or a unique key, a group without contributors is released only if a constant key separates it from the table's rows.
- `sum(CASE WHEN customer = k THEN amount ELSE 1000000 END)` gave each customer's total, because the known constant counted as a contribution. Now the contributors on each side of such a predicate are counted
  separately. An argument that depends on the column in another way is refused.

**Open.** `WHERE customer <> k GROUP BY k` gives the total less each customer. Every row meets the rule, so no test of one row can remove it. A refusal of inequalities was considered and not implemented: it would refuse bands and
pairs of banks, and miss the same query on another column. Also open, by reading: a constant for rows that are selected by several predicates together, by a joined column or by a name; a union that is grouped by a name.

**Tests.** `joined_series.rule_with_union_grouped_by_joined_key`, `joined_series.rule_with_constant_for_other_contributors` and `DisclosureRulesTest`. `rule_differencing.totals_without_each_contributor` is expected to fail.

**Cost.** Two more counts in each of the rule's aggregates per such predicate; not measured. A union that is filtered or joined by the rule's column loses the groups that only the other table has, unless a constant key separates them.
