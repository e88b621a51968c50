# Bug 391: `any_value` after a top-20 CTE was refused with `ROLLUP` or a computed key

- **Found by** an independent test of the answers, by a model.
- **Symptom.** 26 TB, and 5 GB at `c6e175e`.
- **Cause.** Bug 316's test that the groups determine the value covered only one grouping set of plain columns.
- **Fix.** It uses the keys of all sets, and looks through lossless casts and constant affixes. If a plan is still refused, the search runs again with `any_value` in any order, which SQL permits. `first` and `last` keep the order.
- **Superseded.** The second search is gone (`bug_623_fallback_plans.md`).
- **Tests.** `any_value_with_subtotals.*`.
- **Cost.** One more import for a refused query, and one more search if it has such a call.
