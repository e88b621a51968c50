# Bug 873: `purge --keep-last` ignored a template's arguments, and counted reruns

- **Found by** an independent test of the server's fixes, by a model.
- **Symptom.** After a template's run with one argument had failed, its run with another made `--keep-last 1` delete the first argument's only answer. `--keep-last 2` kept only one date of a report that ran twice for it, or with two arguments.
- **Cause.** The fix of bug 841 let any later date supersede an answer whatever its arguments, and counted runs.
- **Fix.** After bugs 671, 829 and 841, the rule does less. A report is a submitter, a query name and its arguments, apart from an `as_of` that is the business date, as in answer tables. COUNT counts its distinct business dates.
- **Tests.** `purge_retention.arguments_count_separately`, `purge_retention.reruns_count_as_one_date`.
- **Cost.** `--keep-last` never purges a template that has another argument than `as_of` with a new value every night. Name its batches, or use `--keep-days` alone.
