# Bug 1028: a running string_agg with a LIMIT on an answer table runs out of memory (open)

- **Found by** an independent test of the fixes of ties, by a model.
- **Symptom.** `SELECT string_agg(loan, ',') OVER (ORDER BY loan) ... LIMIT 2` on 60,000 rows gets `54000`. Release 0.3.0 answers, unless the statement has an outer `ORDER BY`.
- **Cause.** Since the fix of bug 992 the call is imported, so the `LIMIT` follows a sort of all strings, whose total size is quadratic.
- **Rejected.** Direct evaluation, which would restore the wrong order among ties of bug 992. No other fix was attempted.
- **Remedy.** Apply the `LIMIT` in a subquery below the window.
- **Tests.** `running_string_agg_limit.preview_of_60000_rows` is expected to fail.
