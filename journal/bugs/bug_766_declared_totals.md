# Bug 766: a declared total dropped a row, and a wrong control value passed

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** `--total-row skip` dropped `Trailer,7` below `Truck,7`. The control total 1.500 passed for both 1.5 and 1500.
- **Cause.** One summand and that label sufficed. A control value could have either spelling.
- **Fix.** That label needs a sum of several summands. A control value has one reading: the declared one, or that of its column, or with separators of thousands.
- **Test.** `CsvTotalsTest.NeverSkipsATrailerThatRepeatsTheOnlyOtherNumber`, `ReadsAControlValueInOneSpelling`.
- **Cost.** None.
