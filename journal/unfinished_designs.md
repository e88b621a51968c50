# Planner designs that are not in the tree

The commits are in the history only, and have no tests of their own. Restore one with `git cherry-pick`.

| Commit | Design | State |
| --- | --- | --- |
| `7ddf8ba9` | A comparison with a pivot column becomes equalities, and `EXISTS` is split over `OR` | `transmission` 17 plans 334 GB instead of being refused. It fails four plan assertions of `BandBucketsTest` |
| `01814ee4` | The guard only tells 0, 1 and more apart, so its counts saturate at 2 and take two bits (bug 611) | `AggregateRequest::Reduce` does not yet set `Summation::combine`. No gain is recorded |
| None | `2 * x` of a join's pairs is computed on shares, instead of being moved as a second column | The first plan of `supervision` 10 fell from 97.9 to 81.2 GB, but the search then no longer found the plan of 70.6 GB, apparently because its budget ran out |

## Remaining cliffs

| Report | GB | Main cost |
| --- | --- | --- |
| `supervision` 09 | 155 | 2.4 billion padded pairs: 65 to form them, and 89 to aggregate with `least` |
| `supervision` 23 | 123 | 206 million rows through owners' permutations |
| `supervision` 30 | 51 | 26 for the top 500, since the tournament selects at most 256 tiles |
| `supervision` 05 | 49 | 43 to share 13 monthly pivots of every key |
| `conduct` 17 | 188 | 148 to test a DOUBLE `x - y / 12 < 0` on 308 million rows |
| `conduct` 05 | 148 | 109 for the quantiles of a quotient |
