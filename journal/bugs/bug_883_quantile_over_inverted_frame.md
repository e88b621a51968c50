# Bug 883: a quantile over a frame that starts after its end was uninitialized

- **Found by** an independent test of the fixes of the compiler, by a model.
- **Symptom.** `median(amount) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING)` gave values such as 1207961520 instead of NULL, at one owner and on answer tables. They looked like heap addresses, so an owner's memory may have reached the recipient; that was not proved.
- **Cause.** DuckDB 1.5.1 does not treat such a frame as empty. The fixes of bugs 819 and 876 corrected only counts.
- **Fix.** No aggregate gets such a frame any more: it is printed with `FILTER (false)` over the current row. A statement is evaluated as written only if the text shows that each frame's bounds are in order. Both special cases for counts are deleted.
- **Tests.** The cases of `inverted_frames`.
- **Cost.** A statement with a form that reports refuse is also refused if a `ROWS` offset is no constant.
