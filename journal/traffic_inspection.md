# Reading the traffic between real processes

**Problem.** The egress gate checks a message's class, not its content, and the leakage tests run in one process. Nobody had read what real nodes send.

**Method.** A preloaded library copied the argument of each `SSL_write` of the unchanged executable at `faab580`, with both certificates' subjects. The example's 30 reports ran on 240,000 rows,
under each policy. The bytes between different organizations, 138 MB under `hybrid.toml` and 176 MB under `strict.toml`, were searched.

| Search | Result |
| --- | --- |
| 920 counterparty IDs, as text | None. As a control, the traffic inside organizations had 4,844 and 8,238 |
| 14,335 amounts and partial sums above 2^24, as 64-bit integers at any offset | None |
| Message types between workers | `runtime.shares`; under `hybrid.toml` also 48 of `runtime.index_keys`, all to the office |
| Share messages that zlib shrinks by over 3% | 11 of about 7,000 under each policy. All are owners' inputs, and shrink by at most 15%. Samples show public length fields, but not every byte was attributed |

**A wrong guess.** The text search was expected to find the IDs that `visible_to` sends to the office. Keys are bit-packed, so only the compression test shows them: they shrink to a fifth.

**Not covered.** A few packed cleartext bits inside a large message, correlations between messages (see `leakage_tests.md`), and traffic during faults.
