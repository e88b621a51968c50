# Where the example night's time goes

## Size and method

The full size is 2.4 billion rows on [67 machines](../docs/performance.md#hardware-and-commands). No cluster was available, so **this is not the full size**:
it is 400 million rows on the largest machine at hand, an otherwise idle AMD EPYC with 32 cores and 128 GiB. That is more rows per core than the cluster had.

`benchmarks/time_profile.py --rows 400000000 --seed 7301` ran at `ea02855e`, three times, and each run's 30 answers equalled DuckDB's. It uses the hybrid policy, default sizes, no cached index,
and links of 30 ms each way and 1 Gbit/s. A worker process stands for a machine. Each of the 7 organizations has 4, and all 28 share the cores and the disk.

Task times come from the workers' debug logs. Four times a second, each worker counts as the first of these that applies:

- **computing:** a thread is runnable, which includes waiting for a core;
- **disk:** a thread is in uninterruptible sleep;
- **no task**, or **inputs:** none of its tasks has all inputs;
- **sending:** a link from its organization is above 80% of the bandwidth;
- **round:** it waits for another party's message.

## Table

These are the figures of the median run, with the range of the three in parentheses. Times are seconds since the submission. The phases overlap.

| | Half finished | 90% | Last | Long tail | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Local phase, 28 workers | 17.4 | 42.6 | 42.7 (42.1 to 45.4) | 0.1 | Computing 90%, sending 0%, disk 0%. Waiting: no task 8%, round 1%, inputs 1% | More work. They are `bank1`'s, which has 70% of the rows: 103 and 106 s of tasks against a median of 29 s |
| Its 1,104 tasks | 16.5 | 35.6 | 42.7 | 7.1 | | |
| Secret phase, the parties' 12 workers | 81.8 | 88.1 | 88.1 (88.0 to 90.4) | 0.0 | Computing 61%, sending 2%, disk 0%. Waiting: round 27%, no task 10%, inputs 0% | Waiting for earlier stages. Their last task started at 82.0 and took 6 s. They had 1,038 and 1,120 s of concurrent tasks against a median of 1,055 s |
| Its 4,176 task runs | 42.9 | 67.8 | 88.1 | 20.3 | | |
| **The batch** | | | **88.6 (88.5 to 90.9)** | | **2.03 times the limit of 43.7 s** (2.01 to 2.06) | No run failed |

The limit is the largest of three bounds:

| Bound | Count | Seconds |
| --- | --- | --- |
| Cores | The nodes' 1,397 CPU seconds on 32 cores | 43.7 |
| Dependent rounds | 1,084 at 30 ms | 32.5 |
| Busiest link | 3.04 GB from `bank2` to the office at 1 Gbit/s | 24.3 |

The cores' bound counts the cycles that this program used, not the fewest that any program needs, and omits the link shaper's. It is therefore a limit for this plan only.
Starting the nodes, adding the snapshots and approving took another 59 s (59 to 63).

## Reading

- The workers' tails are short only because workers finish in groups: `bank1`'s four are more than a tenth, and the three parties run each task together. The tasks' tails say more.
- The local phase is bound by `bank1`, which here has as many workers as a small bank. On the cluster it has 40 of 67 machines.
- The last tenth of the secret tasks takes 20 s, or 23% of the batch, while on average half of the cores are idle. The last task's 6 s would fit about 200 dependent rounds; the rounds of single tasks were not counted.
- `bank1`'s 43 s and the rounds' 33 s add up to 76 s. That suggests that most of the longest chain of rounds starts after the local phase. It is an inference: the critical path was not traced.
- At full size the links bound this night, at [1.23 times their roofline](../docs/performance.md#six-banks). A sixth of the rows has about a sixth of the bytes but most of the rounds, so this table overstates the rounds' share.

No speed work followed, because this round's plan is correctness. The first candidates are the late chain of rounds, and starting it before `bank1` has finished.

## Against release 0.3.0

`419cb138` ran alternately with the three runs above, and took 91.7 s (89.5 to 106.6). During its slowest run, the host withheld 391 s of CPU time from the machine, against 18 to 100 s in the other five. The busiest link had 3.04 GB in all six.
