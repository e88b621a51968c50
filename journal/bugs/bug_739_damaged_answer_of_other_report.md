# Bug 739: one damaged answer failed queries on other reports

- **Found by** an independent test of the admitted limits, by a model.
- **Symptom.** With a party down, every answer table failed.
- **Cause.** Listing the reports loads each one's latest answer, and any failure ended the listing.
- **Fix.** The failure stays with its report. Only a query on that report waits, and the catalogs omit it with a notice.
- **Test.** `changing_answer_tables.damaged_answer_of_other_report`.
- **Cost.** None.
