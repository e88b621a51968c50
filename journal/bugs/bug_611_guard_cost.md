# Bug 611: the single-row guard adds over 5% to nights (open)

- **Found by** running a test that is disabled because it takes minutes.
- **Symptom.** With `allow_row_level_release` removed and every report that is no detail guarded, the planned bytes grow as below. Four reports then exceed the plan's limits and are refused, which the totals omit: `register` q03, q04 and q28, and `stability` 03.

| Night | Guarded, of 30 | Hybrid, GB | Strict, GB |
| --- | --- | --- | --- |
| `nightly`, `supervision` | 0 | | |
| `payments` | 2 | +0.02 | +0.02 |
| `conduct` | 2 | 1,037 to 1,182 | 2,074 to 2,275 |
| `systemic` | 4 | 122 to 179 | 206 to 235 |
| `insurance` | 4 | 1,626 to 2,408 | 1,756 to 2,591 |
| `commercial` | 2 | 284 to 455 | 1,123 to 1,338 |
| `stability` | 4 | 906 to 1,701 | 2,051 to 3,135 |
| `register` | 8 | 534 to 970 | 1,750 to 2,204 |
| `transmission` | 2 | 696 to 3,100 | 1,552 to 3,888 |

Of these, the fixes of bugs 796, 807 and 823 to 825 changed only `register`, from 964 and 2,196 GB. Single reports on the example's tables, under the hybrid policy:

| Report | Unguarded | Guarded before those fixes | Guarded |
| --- | --- | --- | --- |
| A count and a sum per currency | 34 kB | 81 kB | 198 kB |
| A count and two averages of nullable columns | 90 kB | 223 kB | 875 kB |
| A count and a distinct count per product | 0.39 GB | 0.39 GB | 3.3 GB |
| A count and a sum per sector, through a join across owners | 0.38 GB | 6.8 GB | 15 GB |

- **Cause.** Each cell needs a minimum and a maximum of each identifier. Through a join across owners, those are computed on shares for every key.
- **Fix.** None; it is a matter of speed.
- **Tests.** `GuardCostTest.DISABLED_AddsAtMostFivePercentToEachNight` fails under `--gtest_also_run_disabled_tests`. CI runs `PlainReportsOnTheExampleKeepTheirRecordedCost`, which bounds the last column. It replaces a test of the example's night, which no longer had a guarded report.
