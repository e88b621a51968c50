# Bug 647: a Delta column became NULL because of a file's statistics

- **Found by** an independent test of the sources, by a model.
- **Symptom.** The column `value` was all NULL if a later map column was empty in the same data file.
- **Cause.** delta-rs records the null count of the map's values under that name, and gives Arrow the statistics as a guarantee.
- **Fix.** Each data file is opened without any expression. Only its partition values and its row count come from the log.
- **Not chosen.** Filtering the expression by the partition columns: a wrong statistic can have such a name too.
- **Test.** `test_delta_values_come_from_the_data_files_whatever_their_statistics`.
- **Cost.** None.
