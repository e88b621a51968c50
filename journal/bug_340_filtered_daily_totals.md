# Bug 340: daily running totals per key passed over a filtered calendar

**Found by** an independent test of the fix of bug 307, by a model. **Partly fixed.** Each step of a total gave one day's loans of one customer.

**Cause.** That fix accepted up to 256 filtered days as thresholds, whatever their spacing.

**Fix.** `HasFewSpacedTimes` requires them to be 4 days apart, except for one pair.

**Open.** The tester's own query passes for another reason, as it did before that fix: `BETWEEN` bounds the day to 248 values, as any condition on the day itself can, and at most 256 results by public bounds count as a bucket. A refusal would end daily reports that the manual allows.

**Tests.** `filtered_daily_totals.*`, `RefusesCloseThresholdsPerKey`. `filtered_daily_totals.eight_months_of_days` is expected to fail.

**Cost.** One DuckDB query per filtered calendar at compile time; not measured. No report of `examples/` or `tests/workloads/` is newly refused.
