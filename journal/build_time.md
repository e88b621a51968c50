# Build time

## Problem

CI compiles about 400 files twice (release and sanitizers) and parses them a third time (clang-tidy, 39 CPU-minutes on a loaded
machine). A cold run is dominated by that.

## Options

User CPU seconds per file, one run each, on a shared machine at a load average above its 32 cores.

| File | `-O2` | Parsing only | `-O2`, precompiled header | Sanitizers, `-O1` | Sanitizers, `-O0` |
| --- | --- | --- | --- | --- | --- |
| A command, with CLI11 | 31 | 9 | | 48 | 34 |
| A coordinator file | 13 to 15 | 7 | 10 | 19 | 15 |
| A scheduler file | 11 | 6 | 9 | 23 | 18 |
| A test | 13 | 8 | | 26 | 16 |

The guess was that a precompiled header of the standard library, JSON and spdlog would remove most of the parsing time. It saved 10% to 18%,
presumably because templates are instantiated in each file regardless. It would also hide missing includes and need a second configuration
for clang-tidy. `-O0` under sanitizers saves 20% to 40% of compile time, but would slow the tests, which already take three times as long as in
the release build. Unity builds were not tried: files reuse names in anonymous namespaces.

## Choice

Neither. ccache makes every run after the first incremental.
