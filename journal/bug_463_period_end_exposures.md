# Bug 463: quarter-end totals per key are refused over a large or private calendar (open)

**Found by** an independent test of the latest privacy fixes, by a model. `opened <= day WHERE is_quarter_end GROUP BY customer, day` runs with a public calendar of up to 4,096 rows, and is refused with a larger or a private one. The released version ran it.

**Cause.** It is a cost of the fixes of bugs 250 and 340. The compiler has no rows of such a table, and its statistics are the same for `is_quarter_end` as for `is_business_day`, which releases each key's rows.

**Why it stays open.** Accepting every flag restores that leak. Telling flags apart needs the large table's rows at compile time, or a new statistic in the log; for a private table, that statistic would be a new disclosure. Neither was implemented.
Adding `day = last_day(day)` to the condition, or grouping by the month, runs.

**Test.** `period_end_exposures.calendar_of_twelve_years`, expected to fail.
