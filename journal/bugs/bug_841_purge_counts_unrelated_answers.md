# Bug 841: `purge --keep-last` counted unrelated and partial answers

- **Found by** two independent tests, by models, from reading the code.
- **Symptom.** One query of a PostgreSQL client, or a batch of another submitter, made `purge --keep-last 1` delete the night's answer. So did a partial rerun, which answer tables ignore, and a run for an earlier date.
- **Cause.** As in bugs 671 and 829, the option counted batches, whatever they held. The exception of bug 829 also lapsed once the failed batch behind it was purged, so a second `purge` deleted the answer that the first had kept.
- **Fix.** One rule replaces the count and its exceptions: an answer is purged only if COUNT later answers of the same submitter and query name supersede it. One that lacks a further owner, has an earlier business date, or has other arguments for the same date supersedes nothing. Bug 873 then made the arguments a part of the report's identity.
- **Tests.** `purge_retention.only_equivalent_answers_count`, `kept_outputs.keep_last_after_failures`. `purge_retention.batches_without_answer` and the scripted month now expect the last answer of each report to stay.
- **Cost.** The last COUNT answers of a report that no longer runs stay, until their batch is named or `--keep-days` alone purges it.
