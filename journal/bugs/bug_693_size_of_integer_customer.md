# Bug 693: an approved size showed one customer's row count

- **Found by** an independent test of the privacy guards, by a model.
- **Symptom.** `WHERE customer = 7` on an undeclared INTEGER published the bound 163,840 for 150,000 rows.
- **Cause.** Only an integer of more than 32 bits counted as a possible ID.
- **Fix.** Every many-valued integer, DECIMAL without a scale and TIMESTAMP does. So does any other number that is compared with listed constants.
- **Failed or rejected.** Treating fractions like integers also ended the measurement of `amount % 1000 = 0` and of narrow ranges of rates.
- **Tests.** `EntitySelectionTest.AnUndeclaredIdOfAnyTypeIsNotMeasured`.
- **Cost.** Such a filter is planned with the size of its table. Bounds that were published stay in the log.
