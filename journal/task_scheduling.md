# Scheduling operations within a task

## Problem

A task has up to tens of thousands of operations, and a 91-bit value of 32,768 rows takes 1 MiB. Operations must share rounds, but
if all start as soon as they can, every intermediate value is live at once. Messages have no framing, so all three parties must
also start the same operations in the same order.

## Options

These were compared by reasoning; only the last was built.

- **As late as possible.** It helps only operations that have slack. The measures of a batch are parallel chains of equal length,
  so all are critical and all start together.
- **A hard memory limit.** Once long-lived values fill the limit, the task runs one operation per round.
- **A limit on the memory of running operations.** A ripple adder holds megabytes and sends kilobytes per round, so few would run
  at a time and the rounds would multiply.
- **A limit on each round's traffic.** Chosen. Deferring an operation costs little when the round already sends for as long as its
  latency: 22 MiB. Operations are numbered depth-first, so the chains that have started finish first. Operations with slack start
  early only below 48 MiB of live values. Inputs stay in their wire form until they are needed.

The scheduler uses only public sizes, and the planner runs the same class with declared round counts. Declared rounds therefore
equal measured rounds in every test without a comparison sort.

## Limits

The traffic limit does not bound memory strictly. An operation with hundreds of operands needs all of them at once, and many deep
circuits with little traffic per round all run together. `Stage::peak_memory_bytes` reports the result, so that the runtime can
admit tasks by it. It is computed from sizes and has not been compared with resident memory.

## Allocation

Vectors are plain `std::vector`s of about 0.5 MiB, which glibc returns to the kernel when they are freed. With
`mmap_threshold` at 32 MiB and `trim_threshold` at 256 MiB, the comparison benchmark fell from 13.3 to 6.1 ms and the grouped sum
from 11.1 to 8.6 ms, and the comparison sort rose from 189 to 241 ms (one run each on a loaded machine).
