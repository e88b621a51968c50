# Bug 659: `1.500` was 1.5 beside decimal commas

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** A weight was wrong by a factor of 1,000, in one part of an export and in a FLOAT column.
- **Cause.** Each file chose its spellings alone, and by the schema's columns only. FLOAT and the other timestamp types went to DuckDB's cast, whatever was declared.
- **Fix.** `CheckSharedSpellings` compares the files of a delivery, also for `tercet reference`, and ignored columns count as evidence. A FLOAT is parsed as a DOUBLE is. The other timestamp and time types follow their declared format, and a list that the declaration would read otherwise is refused.
- **Test.** `formats_of_one_delivery.parts_with_other_spellings`, `CsvConversionTest.AppliesADeclaredSpellingToEveryType`.
- **Cost.** Files with opposite decimal separators or date orders need separate deliveries, even if each is unambiguous.
