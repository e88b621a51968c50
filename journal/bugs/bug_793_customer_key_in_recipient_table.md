# Bug 793: a customer key of the recipient's table was ignored

- **Found by** an independent test of the guard's allow-list, by a model.
- **Symptom.** `GROUP BY name` over payments joined with the recipient's accounts gave all 200 customers' totals.
- **Cause.** Only tables with hidden columns had their `keys` counted.
- **Fix.** Each cell also needs two values of each identifier in the `keys` of a joined private table. If a subquery hides that column, the query is detail.
- **Rejected.** Making every such join detail: a total per sector of the recipient's register is a plain report.
- **Tests.** `guarded_cells.customer_key_in_recipient_table`, `guarded_cells.customer_key_in_hidden_table`, `guarded_cells.totals_by_category_of_recipient_table`.
- **Cost.** Two more extremes per cell and further key. Bytes were not measured.
