# Bug 896: a list that is a sort key lost the signs of its zeros

- **Found by** a developer, a model, while checking ties for bug 885.
- **Symptom.** After `rank() OVER (ORDER BY l)` or `PARTITION BY l` on a `DOUBLE[]`, no row had `signbit(l[1])`.
- **Cause.** DuckDB restores a column that is a sort key from that key, which has one zero. The fix of bug 63 covered only scalars.
- **Fix.** Such a key is printed as `COALESCE(l, NULL)`, so the column travels as payload.
- **Test.** `distinct_zeros.list_as_sort_key`.
- **Cost.** An owner's sort holds the list twice. Not measured.
