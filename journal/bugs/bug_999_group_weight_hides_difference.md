# Bug 999: a weight that is constant in a group hid a difference under a rule

- **Found by** an independent test of the disclosure rules, by a model. A regression of the third attempt at [bug 926](bug_926_nearly_constant_function.md) (07a05c4f), in no release.
- **Symptom.** Under `min_count` and `--allow-detail`, `sum(amount * CASE product ... END), sum(paid), sum(due)` by product showed one customer's write-off. Under a rule on three banks, the weighted sum beside `sum(drawn)` showed the difference of two.
- **Cause.** The rule evaluated the weight at random points, although the group key fixes it. Its comparison of ratios covered only pairs of totals, and needed a majority.
- **Fix.** That attempt is reverted.
- **Cost.** Bugs 926, 949, 950 and 961 were open again.
- **Tests.** The cases of `ruled_group_weights`.
