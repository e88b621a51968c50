# Bug 988: a written cast of a parameter's product is refused under `GROUP BY 1`

- **Found by** the tests of the fix of bug 899, by a model.
- **Symptom.** `SELECT (share * $1)::INTEGER ... GROUP BY 1` got `42P18`, as did a reference by its alias. Release 0.3.0 answers it.
- **Cause.** DuckDB gives such a cast the location of the reference, so the check of rounding took it for an implicit one.
- **Fix.** `IsReferencedCast` recognizes it by the earlier location of its operand. A cast to `DECIMAL(18,3)` is still refused there, since it may be a `NUMERIC` without a scale, and so is one to `FLOAT`, which escaped the check of bug 899.
- **Test.** `indirect_parameters.cast_of_referenced_output`.
