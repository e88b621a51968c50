# Bug 375: labels that resemble periods can name single days (open)

**Found by** a model's review of its own fix of bugs 304 and 340.

**Symptom.** A public calendar of over 4,096 rows has labels with 12 and 53 values that change daily, and groups by them separate a hidden date. Beside a key, one private label can name up to 256 consecutive days.

**Cause.** The compiler has only distinct counts of a large public table, and only "at most 256 values" of a private column. They equal those of a month, a week and a year-month.

**Why it stays open.** Multiplying all counts would refuse `GROUP BY year, quarter, month, month_name` on any large public calendar, and refusing one private label would refuse `GROUP BY customer, year_month`.
Both forms need a calendar that was made for the purpose, and owners can read a public one. An exact test needs a new statistic in the log, such as how often each label changes. Neither was implemented.

**Tests.** `calendar_limits.*`, expected to fail.
