# Bug 625: a large sum of quotients differed from `tercet reference`

**Found by** an independent test of the documented limits, by a model. 20,000 quotients of exactly 1e9 and -1e9 had the sum -0.0008.

**Cause.** Above 16,384 padded rows, `relax_terms` multiplied by a rounded reciprocal, and `hoist_denominators` divided a group's sum once, if an analysis judged that the last bit did not matter. That analysis was also the cause of bugs 620 to 622.

| Option | Verdict |
| --- | --- |
| An allow-list: relax only a sum whose sole use is as an output | Ends 620 to 622, but not this bug. The answer would still change with the table's size |
| Relax only terms of one sign | The relative error is then small, but the bits still differ from the reference |
| A reciprocal of more bits | Approaches the exact quotients, while the reference sums rounded ones |
| Delete both rewrites of sums | **Chosen**, after planning every night without them: no report is refused |

**Fix.** `relax_terms`, `term_relaxer`, the hoisting of sums and the exemptions of the sensitivity analysis are deleted. A refusal names a rounded operand that reads both sides of a join, and the remedy, `x * (1 / y)`, whose terms are exact by definition and factor across the join.

**Tests.** `large_quotient_sums.offsetting_quotients`, `QuotientPassesTest.RoundsEachQuotientOfASum`, and `DifferentialTermsTest`, which compares every bit. With the compiler of 0.3.0, 25 of its 80 queries are wrong or fail, by bugs 619 to 622, 624 and 625.
The tests that pinned the relaxed plans now require the exact ones: four of `QuotientPassesTest`, and `factored_double_sums`.

**Cost.** Planned GB under the hybrid policy. No other report of `plan_costs.csv` changes.

| Report | Default sizes, before | After | Approved sizes, before | After |
| --- | --- | --- | --- | --- |
| `commercial` q24 | 10.1 | 11.0 | 10.1 | 11.0 |
| `insurance` q20 | 82 | 138 | 22 | 31 |
| `insurance` q21 | 161 | 323 | 10 | 15 |
| `insurance` q25 | 239 | 620 | 20 | 612 |
| `payments` q08 | 5.0 | 3.5 | 5.0 | 3.5 |
| `payments` q11 | 6.9 | 27 | 6.8 | 13 |
| `payments` q24 | 136 | 833 | 15 | 22 |
| The `commercial` night | 288 | 289 | 176 | 177 |
| The `insurance` night | 992 | 1,590 | 370 | 976 |
| The `payments` night | 2,495 | 3,210 | 422 | 434 |

The saved size bounds were measured for the earlier plans, and were not measured again. On the manifests of `examples/nightly`, a sum of quotients across the many-to-many join of `loans` and `trades` was planned and is now refused, with the remedy.
