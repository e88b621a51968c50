# Bug 923: two flags beside the count of both, or a flag beside its distinct count, marked one customer

- **Found by** an independent test of the guard and the disclosure rules, by a model.
- **Symptom.** Under default terms, `count(*) - sum(has_email) - sum(has_phone) + count_if(channel = 'both')` counted the only row with neither. `sum(is_default) - count(DISTINCT customer) FILTER (is_default > 0)` counted the only customer's second default.
- **Cause.** A sum of flags was compared only with 0, 1 and -1, so a cell in which it is 2 passed as varying. A summed flag was not among the counts of a customer.
- **Fix.** Beside a conditional count, a sum or difference of n flags is compared with each integer from -n to n. Each customer's sum of a flag takes part in the sums and differences with a distinct count. More than 5 counts and flags are detail since [bug 960](bug_960_flags_among_many_counts.md).
- **Cost.** More calls in the existing groupings, and one grouping by the key for a lone distinct count beside a flag.
- **Tests.** The cases of `guarded_overlapping_flags`.
