# The runs at 2.4 billion rows

Setting: 152 virtual machines with 276 cores, 60 ms round trip, 1 Gbit/s per pair of organizations, hybrid policy, 70% of the rows at
`bank1`. `docs/performance.md` has the layout and the result.

## First attempt (`05bb455`): no progress

| Symptom | Cause | Change |
| --- | --- | --- |
| `snapshot add` failed one task, and succeeded on the retry | Sorting the hot key's segment spilled more than the free disk | Large segments are not sorted |
| 716 abandoned runs and 537 finished tasks in about 3 minutes; cancelled | Tasks were admitted by memory alone. `bank2` and `bank3` ran them on 24 workers each, so up to 2,300 bulk connections shared one link, and some saw no acknowledgement for 30 s | A limit on bytes in flight, and `avoids_secret_tasks` on the 1-core workers. They were applied together, so their separate effects are unknown |
| Found by reading: a task of 6 GB could go to a worker with 4 GiB | An idle worker admits any run | Workers whose budget suffices are preferred |
| After a restart with a newer build, all snapshots were gone | A log record had gained a field. The old records failed to parse and counted as rejected statements | An unreadable entry stops the coordinator |

## Second attempt (`28fa080`): 1,064 s, 30 of 30 exact, no abandoned run

| Seconds | What ran | Bound by |
| --- | --- | --- |
| 0 to 70 | The local stage; q01 to q07 | `bank1`'s scan |
| 70 to 560 | The partitioned stages; 14 more reports | The links |
| 560 to 1,064 | The single-task sorts of q09, q23, q25 and q27; the rest of q30 and q26 | One worker per sort, and the limit on bytes in flight |

The busiest link carried 82 GB, which takes 660 s at line rate, so the run took 1.6 times its own roofline. The 5-minute target needs
under 37 GB per link.

The second half shows two mistakes. The single-task sorts counted toward the limit on bytes in flight with 16 to 80 MB per round each,
although a round took them 0.3 to 1.6 s. While they ran, only 32 partitioned tasks were admitted, and q26 advanced at 3 tasks per second on
nearly idle links. Such tasks no longer count; that change has not been measured at full scale. Also, q18 and the sector totals of q26 share
a stage with q27's sort, because they read a common value at the same level, and so wait for it.

## Third attempt (`075d591`): 339.6 s, 30 of 30 exact

186 GB, 1,392 rounds. The busiest link carried 28.8 GB, or 230 s at line rate, so the run took 1.48 times its roofline. From 130 s on, the
owners outside the computing parties also added another federation's snapshots, at the lowest CPU priority.

| Seconds | What ran | Bound by |
| --- | --- | --- |
| 0 to 20 | Compilation and the first partitions' scans | `bank1`'s cores |
| 20 to 260 | The partitioned stages | The links, at 62% to 100% each; the busiest one varies with the stage |
| 260 to 340 | The rest of q27 | Its two single-task sorts of 1.1 and 1.4 GB, which took 72 s beside other traffic and 33 s on idle links |

The largest process had 6.4 GiB, and the fullest state disk 6.2 GiB. `snapshot add` of `bank1` took 308 s.

## Fourth attempt (`821faba`): 292.1 s hybrid, 514.8 s strict

Both had 30 of 30 exact. q27's chain now starts first, in its own stage (`link_utilization.md`). The single-task sorts that follow that stage began at 63 s,
beside the other traffic, and the tail fell from 80 to 22 s. The busiest link's bytes did not change. `first_release_figures.md` has all runs and timelines.

| Miss | Cause |
| --- | --- |
| Strict batch, 515 s against a goal of 420 s | The roofline alone is 400 s, so the goal needs fewer bytes. One task of 5.5 GB ran from 360 to 505 s, and the links were at most half full after 440 s |
| Party killed, 45 s against 20 s | The tasks of the largest stage take 66 s, and all that were running were repeated: 21 s more on the busiest link. The links were also under 50% for about 20 s, of which 8 s were the downtime |
| One new strict report, 34 s against 20 s | 5 s of local stage, 17 s of bytes, and then 10 s of rounds on idle links |
| 1,122 and 1,866 rounds against 1,000 | Not analyzed. They take 34 and 56 s, mostly beside other traffic |
| `snapshot add`, 278 s or more against 180 s | After 160 s most of `bank1`'s machines were idle. The coordinator's machine, which has 2 cores and also runs a worker, finished its split tasks last, and then took 96 s for one merge task |

The fault runs are compared with one run without a fault. That run was the first after the strict batch, and its links filled about 8 s later than in the
next two runs, so the killed party and the slow machine may cost up to 8 s more than stated. The run with a destroyed machine also followed a restart of all nodes.

A first strict batch, on `8078617`, was cancelled after 85 s to change the build, and the index cache was cleared.

Twice during `snapshot add` at `3cb2c84`, a worker logged `runtime_pass_failed` because a directory below `runtime/runs/` disappeared while it was being removed. The cause
has not been analyzed. One of these additions succeeded, and we had interrupted the other for an unrelated reason.

### Measuring mistakes

To save time we added the snapshots of five federations concurrently on the same machines. `bank1`'s two full-size additions then took 376 and 548 s. On its
coordinator's machine, a split task took 13 s with one addition running and 50 to 67 s with five federations' nodes, and 13 to 20 s again after we stopped
four of them. These times therefore say little about `snapshot add` alone. During the timed batches only the measured federation's nodes ran.

## With the cost-based planner

`docs/performance.md` has the runs. Two nights were planned before anything was changed for them:

| Night | First plan, hybrid with approved sizes | After changes to the planner | At `fa74af5` |
| --- | --- | --- | --- |
| `prudential`, from extrapolated manifests | 660 GB | 345 GB | 4,375 GB |
| `systemic` | 128 GB, and 311 s | Not tuned | Not measured |

The example took 294.5 s at `5a3711d`, with 168 GB planned and a roofline of 220 s. That was before a change to task admission.
Two machines failed for unknown reasons: one during `payments`, which finished, and one of `bank1` during two concurrent `snapshot add` commands,
which made no progress until it was replaced and they were repeated.

## Three more nights, and the runs on 67 machines

First tries with approved sizes, from extrapolated manifests. The requirement is 600 GB.

| Night | Commit | First try, GB | Cause | Later, GB |
| --- | --- | --- | --- | --- |
| `liquidity` | `4721777` | 1,018 | q28, 688 GB: a ratio, a logarithm and their moments for 142 million rows | 777 |
| `households` | `4721777` | 1,245 | q25, 1,032 GB: a band self-join | 297 |
| `commercial` | `27c717a` | 370 | q21 and q22, 239 GB: pairs of companies | 317, from real manifests |

The first full-size run of `commercial` (`49d83bc`) released 29 answers within 498 s, but q28 overflowed a partition, and its rerun was cancelled. An aggregate by
`group_id` left its rows in the order of a hash, and the next join routed them by the same hash, so a few subpartitions received all of them under any seed.
No small run could show that, because small subpartitions have room for all rows. With one seed per grouping (`7af6a22`), the night took 461 s.
The failure also showed that an overflow in one query reruns all 30.

The example took 187 s and, with a crash, 202 s at `49d83bc`, and 179 and 180 s at `7af6a22`. Before, on 152 machines, it took 288 s, or 421 s under the strict
policy (`27c12d3`), and `payments` 1,213 s (`d93804b`).

## Next, by expected gain

1. Cheaper ratios and logarithms per row, where only sums read them.
2. A cheaper oblivious sort: sorts are 30% to 45% of the bytes of three nights.
3. One key list per owner, and narrower rings: the example needs about 95 GB for 150 s.
4. Split the stages that run as one task, at 45 MB/s, and even out the links.
5. After an overflow, rerun only the query that failed.
