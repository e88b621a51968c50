# The transmission night: baseline

A model wrote `tests/workloads/transmission` without knowledge of the compiler, after the changes for [the conduct night](conduct_cliffs.md).
At `bb0c2d57` it planned **863 GB** under the hybrid policy, against a target of 600, without report 17, which would have shared more than `limits.max_shared_rows`.

| Report | GB |
| --- | --- |
| `17_mortgage_switching` | Refused |
| `08_debt_to_income` | 151 |
| `10_corporate_stress_test` | 77 |
| `15_interest_burden_shock` | 73 |
| `25_carbon_intensive_lending` | 67 |
| `23_substitution_after_rejection` | 61 |
| `11_new_business_spreads` | 55 |

Eleven further reports plan 24 to 40 GB each. Unlike in earlier nights, no three reports make half of the total, so the floor matters as much as the cliffs.
