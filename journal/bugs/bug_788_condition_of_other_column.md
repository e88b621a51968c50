# Bug 788: a FILTER on one summed column formed no cell of another

- **Found by** an independent test of the guard's allow-list, by a model.
- **Symptom.** `sum(amount) - sum(paid) FILTER (status = 'repaid')` gave the amount of the only open loan, under default terms and under `min_count = 10`. Under default terms 0.3.0 withheld it.
- **Cause.** A signed sum was tested only where all its terms are summed, and only a value's own conditions divided it.
- **Fix.** The conditions of all sums divide every sum and signed sum, for the guard and for rules (`lineage/divisions.cc`).
- **Rejected.** Testing `x - y` with 0 for a term that is not summed: it misses a cell in which only `y` is read by one of two sums of `x`.
- **Tests.** `guarded_cells.condition_of_other_column_forms_no_cell`, `guarded_cells.rule_misses_condition_of_other_column`, `guarded_cells.rule_misses_equal_expression`.
- **Cost.** Sums under different conditions have more cells, so more are withheld, removed by a rule, or detail for having too many. Bytes were not measured.
