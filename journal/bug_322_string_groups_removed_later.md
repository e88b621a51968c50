# Bug 322: a large `string_agg` group failed the query although a later operator removed it

- **Found by** an independent test of the compiler, by a model. `c6e175e` has it too.
- **Symptom.** A correlated `string_agg` for a watch list failed, because an unlisted customer had 500 loans. So did a later join, `QUALIFY`, and `HAVING` with a subquery.
- **Cause.** The fix of bug 289 moved only a whole filter below the test for 64 values.
- **Fix.** The test becomes a flag, which passes the joins, filters, windows and sorts that do not read the string. The next projection raises the error. Single conjuncts move below the test.
- **Limit.** An operator that reads the string needs its value, so a large group that reaches one still fails the query.
- **Tests.** `string_groups_removed_later.*`.
- **Cost.** One more Boolean per group.
- **Open.** A condition counts as reading the string even where a `CASE` skips it, as in `HAVING CASE WHEN count(*) < 30 THEN string_agg(...) LIKE ... END`. `HAVING` removes that group, so it must not fail the query.
  `string_group_operands.size_guard_in_having` is expected to fail. Where the condition does need the string, the documented limit of 64 values per group applies.
