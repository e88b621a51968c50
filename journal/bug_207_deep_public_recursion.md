# Bug 207: a recursion of more than 32 steps fails over a public table of more than 4,096 rows

- **Status.** Open.
- **Found by** the fix of bug 75, by a model, as that fix's remainder.
- **Symptom.** A walk of 40 levels runs over 4,000 rows. Over 5,000 it fails with "a value exceeds the bound that the plan assumes".
- **Cause.** Such a recursion is unrolled to 32 steps instead of being evaluated at compile time.
- **Workaround.** Raise `limits.max_recursion_depth`; the case passes with 45.
- **Test.** `deep_recursions.forty_levels_of_large_public_table`, expected to fail.
