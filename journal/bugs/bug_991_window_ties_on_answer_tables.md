# Bug 991: the order of an answer table does not break the ties of a window

- **Found by** an independent test of the clients, by a model.
- **Symptom.** From 30 rows on, `row_number() OVER (ORDER BY grade) ... LIMIT 3` gave 3, 5 and 6, and the last running sum was not the total; no release has that. A correlated `ORDER BY grade LIMIT 1` selected another tied row than the table's first, as in release 0.3.0.
- **Cause.** The table's order broke the ties of the window's result, but not those of the window. DuckDB's sort is stable only for few rows, and the tests had 10.
- **Fix.** A call that depends on the order of peers gets the table's order as further keys. `first_value`, `last_value` and `nth_value` over a `RANGE` frame use a `ROWS` frame, and a second window reads the result of the outermost peer.
- **Cost.** Those keys, and that second sort.
- **Tests.** `answer_window_ties`.
