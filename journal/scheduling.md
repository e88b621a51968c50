# Scheduling a batch across organizations

## Problem

At full scale a batch has about 17,000 secret tasks, each of which needs one worker at each of three computing
parties and input from up to seven organizations. Any node may crash, pause, or return with an old disk. Attempts
must never mix (I11), the parties must not deadlock on memory, and each hop between organizations costs 30 ms.

Only the chosen design was built. The figures for the others are estimates.

## States instead of commands

| Option | Consequence |
| --- | --- |
| Commands and completion events, with a journal at the leader | Every message needs a rule for its loss, its repetition and each end's restart. The journal can itself be rolled back. |
| Whole states, sent periodically | No such rules. About 0.5 MB per schedule, to seven organizations, many times per second: several percent of each link (estimate). |
| **States as deltas against the last acknowledged version** | No such rules. A change of one task in 10,000 takes under 100 bytes (tested). |

The leader stores nothing. It derives each task's attempt from the parties' checkpoint records. The risk is a
checkpoint that was computed from an upstream attempt which has since been replaced. Listing the upstream
attempts takes a million IDs for one all-to-all exchange of 1,000 partitions. Their XOR, the lineage, takes one
word per task and one pass per stage, and the IDs are random, so it suffices against semi-honest parties.

## Who chooses the workers

If the leader chose every party's worker, a stage would start in three hops. With a proposal, offers and a start,
it takes five: 0.4 s more for a plan of seven levels. We pay that, because each organization keeps control of its
machines, and because the start then fixes one process in each organization. A process executes a run at most
once, so a run ID names one set of keys and one sharing even if a coordinator restarts and repeats an assignment.

Offers are recomputed in every pass, in the order of the leader's tickets. Sticky offers would deadlock when a
restarted party learns of two batches in the other order.

## Pushing a fresh sharing

Storing each owner's sharing for reuse would need its own attempt IDs, checkpoints and repair. Sharing again for
each run needs none, and costs nothing without faults. The hybrid index is derived again for each run too, so its
organization holds no state.

## How many runs are in flight

The first version admitted runs until memory was full. At full scale that is about 900 of a stage's 1,000 tasks
at once (estimate: 30 workers, 3 GB each, 100 MB per task). They would all finish at the end of the stage, and a
crash just before would lose all of it. Admission now also stops at 64 MiB per round, three times what the links
carry, unless threads are idle. At 24 million rows the runs total under 30 MiB per round, so this limit has not
been measured on a real batch.

## Measured

- 1,671 tasks on 24 computing workers in one process, unshaped: 15.6 s, with the machine's 32 cores loaded to
  about 50 by other work.
- At 24 million rows on 30 ms links, the next level's runs start 0.15 s after the last upstream run ends, and have
  their inputs 0.06 to 0.2 s later.

## A wrong guess

A party's run counted as finished once its worker said so. If that worker died before the other two parties
finished, the leader saw two checkpoints and no failure, and would have waited forever. A finished run now fails
when its checkpoint disappears. Reading the code found this; the random restarts had not hit the window.

## Inputs from different local settings

An owner's local tasks and their limits follow from its worker count and smallest memory budget, which a restarted coordinator chose again. One stage could thus read inputs that a limit error
had zeroed, and another stage an error word without the error. Reading the code found this.

| Option | Consequence |
| --- | --- |
| Store the settings at the coordinator | A wiped disk brings the fault back |
| Store them in the snapshot | A larger budget would need a new snapshot |
| **Add their digest to the lineage, and let all coordinators remember them** | Safe after any loss. Tasks are repeated only if every coordinator restarts and the workers differ |
