# Bug 939: a recursive step loses the order of an answer table

- **Found by** an independent test of the fixes of answer tables, by a model.
- **Symptom.** In a step, `first(id)` and `string_agg(id, '')` over the previous rows followed the values, and not the report's order. The fix of bug 880 caused it.
- **Cause.** The imported working table has no order.
- **Fix.** The importer refuses such an aggregate if the anchor has an order, so DuckDB evaluates the statement as written, as in release 0.3.0.
- **Cost.** Beside a corrected form the statement got `0A000`, until the fix of bug 965.
- **Test.** `answer_table_orders.order_within_recursive_step`.
