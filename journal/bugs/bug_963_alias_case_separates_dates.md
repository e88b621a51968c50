# Bug 963: earlier dates are NULL after the letter case of an alias changes

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** `EUR_Total` of one date did not continue as `EUR_total`, nor `"Bank's Total (EUR)"` as `"Bank's total (EUR)"`. Neither did a grouping column that an `IN` subquery after a `PIVOT` names. The fix of bug 929 caused it, and no release has it.
- **Cause.** A name with a label had to be equal as a whole, every `IN` list after a `PIVOT` counted as labels, and any apostrophe started a string.
- **Fix.** Case matters only in the characters of a label of a `FOR` or `ON` clause, and between paired apostrophes of a name that is not an alias.
- **Remainder.** `sum("Aa")` and `sum("AA")` over a `PIVOT` still merged, because only `_` delimited a label. In the name of an expression, parentheses, quotes, periods, commas and spaces now do too.
- **Tests.** `identifier_case_beside_labels`.
