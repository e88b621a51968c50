# The inner loops of the secret stage

## Problem

At 10 Gbit/s a party with 64 cores must send 1 to 2 GB/s. A profile of `register` (7 banks, 20 million rows, 3.3 GB between organizations) on a loaded Xeon gave roughly 25 CPU seconds per GB
for the three parties together; that is an estimate from the shares of symbols, since the owners' tasks ran in the same processes. The profile was flat. Of all samples during the secret stage,
`memmove` had 5.3%, gathering into bit planes 4.6%, `memset` 3.3%, transposition 1.9%, packing and unpacking 2.9%, AES-CTR 1.2% and the kernel 17%. TLS's cipher had about 0.5%.

## Changes

Microseconds of CPU time for 32,768 rows, from `mpc_benchmark`, in three alternating runs at a load average of 60 to 150, with AVX-512 available.

| Kernel | Change | Before | After |
| --- | --- | --- | --- |
| Transposition, 40 bits | Three steps per pass in registers; unused planes are skipped | 176, 123, 113 | 67, 64, 57 |
| Transposition, 91 bits | | 226, 234, 225 | 144, 151, 130 |
| Packing and unpacking, 40 bits | Unaligned words, without a branch on the position | 264, 227, 164 | 114, 67, 112 |
| The same, 91 bits | | 326, 310, 389 | 207, 157, 214 |
| The same, 160 bits | None intended; the cause is unknown | 477, 486, 457 | 588, 591, 628 |
| Addition, 40 bits | Run-time dispatch | 16, 18, 17 | 10, 10, 9 |
| Dot product, 40 bits | Two products instead of three, and the sum in registers | 81, 65, 80 | 56, 58, 56 |
| Dot product, 91 bits | | 197, 173, 245 | 201, 194, 145 |
| A grouped sum of three parties, ms | All of these, and masks added block by block | 10.9, 11.3, 9.0 | 8.8, 8.4, 7.8 |
| A sort by 91 bits, ms | Likewise | 207, 184, 154 | 150, 160, 149 |

Not measured by themselves: planes of at most 32 bits are gathered through rows of 1, 2 or 4 bytes, and an inverse permutation scatters rows instead of being inverted first.
Generating a mask block by block gained nothing at this size, which fits the cache.

Another allocator was not tried. The handling of low memory, and its tests, depend on how glibc behaves under `RLIMIT_DATA` and on `malloc_trim`.

## Measured cost of the protocols

`build/release/bin/mpc_benchmark`, 32,768 rows, on one core of a shared AMD EPYC machine at 2.6 GHz. Protocol times cover all
three parties and input sharing; bytes exclude input sharing. Rounds include one or two for the output.

| Protocol | Bytes per row | Rounds | CPU time |
| --- | --- | --- | --- |
| Comparison of a 91-bit arithmetic value | 52 | 11 | 10 ms |
| Grouped sum in a 91-bit ring, all rows replicated | 46 | 6 | 15 ms |
| Sort by 1 bit | 13 | 8 | 12 ms |
| Sort by 10 bits | 147 | 45 | 126 ms |
| Sort by 91 bits | 900 | 205 | 229 ms |
| First 100 rows by 91 bits | 192 | 52 | 54 ms |

| Kernel, million rows per second | 40 bits | 91 bits | 160 bits | 300 bits |
| --- | --- | --- | --- | --- |
| Mask generation | 764 | 438 | 255 | 148 |
| Dot product of shares | 796 | 231 | 97 | 19 |
| Packing and unpacking | 171 | 112 | 87 | 58 |
| Transposition to planes | 516 | 230 | 145 | 85 |

A hybrid index of 160-bit keys takes 3.8 ms. Building, planning, costing and hashing a program of 100,000 operations takes 0.43 s.

## The index builder's evaluator

`stage_benchmark` evaluates one task of each stage of the register's full-scale plan that has at least 100 tasks (541 of 577 GB), and multiplies by the task count.
The figures are extrapolated CPU seconds, without the transport, the disk and the sort of the hybrid index. Each row adds one change.
The five executables ran once, concurrently, at a load average of 60. Two other runs of the first gave 3,928 and 4,306 s for the office, the latter under `perf`.

| Change | `office` | `bank2` | `bank3` |
| --- | --- | --- | --- |
| None | 3,960 | 2,103 | 2,209 |
| Reversed, alternate and doubled rows are copied by words, without a vector of indexes | 3,305 | 1,820 | 1,913 |
| A supplier composes a permutation's factors once per task. The profile predicted 5%; the gain is within the noise | 3,295 | 1,896 | 1,998 |
| Vectorized products, prefetching in gathers, a direct scatter of one plane, and a bitmap in `IsPermutation` (not timed separately) | 3,055 | 1,783 | 1,834 |
| Packing and unpacking with a compile-time width | 2,883 | 1,631 | 1,727 |

Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) took the office from 3,928 to 3,533 s in one pair of runs before these changes. They were not adopted, because their effect on resident memory is unmeasured.
In a running federation of 30 banks and 48 million rows, before the changes, the evaluator had at least 53% of the samples of the office's worker, the transport 20% and the allocator about 15%.
