# Bug 794: the order of three sums decided whether their difference was withheld

- **Found by** an independent test of the guard's allow-list, by a model.
- **Symptom.** `sum(fee) + sum(principal) - sum(total)` over DECIMAL(38,2) gave one loan's penalty.
- **Cause.** The DOUBLE tolerance followed the first term only, so the rounding errors of larger terms counted as contributions.
- **Fix.** It follows the sum of all terms' magnitudes. For wide DECIMALs that caused bug 805, so they are now compared exactly.
- **Tests.** `guarded_cells.small_first_term_hides_difference`.
- **Cost.** One more product per term of a DOUBLE difference. Bytes were not measured.
