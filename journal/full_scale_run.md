# The first runs at 2.4 billion rows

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

## Next, by expected gain

1. Spread q27's two sorts over several tasks: up to 80 s.
2. Admit tasks by the load of each link instead of the total, so that stages with opposite loads run together (`link_utilization.md`).
3. Cut the large stage after its heavy rounds. Its tasks last 63 s, which is what a crash can lose.
