# Bug 710: one oversized answer disabled the recipient's coordinator

**Found by** an independent test of capacity, by a model. An answer of 2 MB of shares and 10 GB of text was committed. The coordinator then decoded it again for ever, and never became ready after a restart. A query without a table needs no approval, so any member could cause this.

**Cause.** Admission bounded only the shares, in which a constant or a string of a domain has a few bits. The recipient decoded up to 32 answers at once, with a `SqlValue` per value, and one failure to do so blocked its readiness and `purge`.

**Fix.**
- The compiler refuses a plan whose padded answer, or one partition of a feedback part, can exceed 512 MiB when decoded.
- The recipient decodes one row at a time into the stored form, and handles one answer above 8 MiB at a time.
- An output that an earlier release committed becomes a failed query if it exceeds what one response can carry, without being allocated. The lower limit would have turned answers that were already released into failures.
- An output for which memory is refused no longer blocks a start or `purge`.

Failing at run time alone was rejected: it would use up the owners' approval and the night's time.

**Tests.** `oversized_queries.answer_with_long_public_strings`, `AnswerPackerTest`. The upgrade was checked once by hand: a coordinator that 0.3.0 had left in this state started, failed the query, and purged it. No test covers a refused allocation while an output is opened.

**Cost.** A query whose padded rows times its longest possible row exceed 512 MiB is refused even if its real answer is small. With the default `max_result_rows` that takes rows of 5.3 kB. No report of `plan_costs.csv` is refused.
