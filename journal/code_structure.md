# One definition for each protocol, function and encoding

## Problem

A review of `fa74af5` compared the code with SPU, DuckDB and LevelDB. One fact was often stated in many places, and nothing checked that they agreed.

| Subject | Before |
| --- | --- |
| Protocols | Parallel if-chains for the cost, the evaluation, the cleartext evaluation, the memory and the result's sharing. A missing case cost zero bytes |
| SQL functions | About 1,400 string literals. A misspelled name compiled, and never matched. Lists named aliases that the importer had already replaced, and one branch evaluated `nullif`, which DuckDB expands before Tercet sees it |
| Bytes | Five framings, each with its own `memcpy` and bounds check; two varint writers; two big-endian writers |
| Constants | The statistical security parameter five times, and "integer or DECIMAL" about twenty times |

After each step below, `benchmarks/plan_costs.py` gave the same bytes and rounds as the commit before it, in all 434 rows.

## Kernels

| Option | Result |
| --- | --- |
| `std::visit` over overloaded functions | Exhaustive, but each property needs its own overload set, so a protocol stays spread out |
| Virtual methods on the operations themselves | Operations are values that are hashed and copied by the hundred thousand, and `operation.h` would include every protocol |
| **A stateless class per operation, in a table that `OperationParameters` indexes** | The table's type is built from the classes' `Parameters`, so a missing or misplaced class does not compile |

Cost, evaluation and result sharing are pure virtual. The other properties have defaults, and one of them hid a mistake: the first version lacked the
division's operand ring width. Three tests and the plan costs caught it. Rewrites of the graph still test for the operations of their patterns.

## Functions

| Option | Result |
| --- | --- |
| Strings, with a table of properties | Misspellings still compile |
| A type that checks a literal at compile time | `"+"` is short, but the whole table must be in a header that most files include |
| An enumeration generated by a macro | One list instead of two, but tools do not find the enumerators |
| **An enumeration, and a table whose order a `static_assert` checks** | Chosen |

A property entered the table if it is a fact about the function, such as its NULL handling or its negation. A set that expresses one pass's policy, such as
"cheap on shares", stays in that pass. Comparisons used to be classified by their spelling (`size() == 2` meant "negated"). They now have truth tables, which a test compares with DuckDB.

## Formatting and JSON

`fmt` replaced `std::format`, not the reverse: spdlog needs it anyway, and C++20 has no `join`. They print 100000.0 differently, as `100000` and `1e+05`, and snapshots store a hash of
such text. `FormatShortest` keeps the old form.

One macro lists the members of a JSON struct. Hand-written conversions remain for four stored formats that omit or reshape members. The runtime's `kFields` lists also remain: they
drive positional deltas, which the macro cannot compute.

## Dependencies

| Candidate | Decision |
| --- | --- |
| Asio's `thread_pool` | Already runs `ThreadPool`, which adds priorities. The two parallel loops became one |
| Asio's `co_spawn` for `DetachedCoroutine` | Not used. Its coroutines await only Asio's own operations, so the awaiters of the inbox, the send window and the pool would need adapters, to replace 40 lines |
| nanoarrow | Not used. The available conda-forge packages did not include it. It would replace about 40 lines of `result_batch.cc` |
| DuckDB's lexer | Tercet reaches DuckDB only through ADBC, which has no tokenizer. `normalization_test.cc` instead runs 3,000 random texts and their normalized forms in DuckDB |

That test found two differences. A string that continues an `E'...'` string on the next line has backslash escapes too; the lexer now follows that. And DuckDB replaces Unicode spaces in a pass that
mistakes a quote in a block comment for a string, so a comment can change a literal. The normalized text has no such comment. `approve` covers it only if DuckDB parses both alike, and a template runs only in that form.
