# Bug 657: PostgreSQL's text export was split at commas

- **Found by** an independent test of the CSV feeds, by a model.
- **Symptom.** Under its documented declaration, addresses were split at their comma, and a single column with a comma was refused.
- **Cause.** A tie between separators was broken by the number of quoted fields, which counts escaped ones. One column always got the comma.
- **Fix.** Under `--escape sequences` a tab wins if it fits, since such an export escapes the tabs of values. One column without quotes gets the tab, and one with decimal commas the semicolon. A single text column whose values end in a comma is ambiguous.
- **Test.** `CsvConversionTest.SplitsATextExportOnlyAtTabs`, `KeepsTheCommasOfAFileOfOneColumn`.
- **Cost.** None.
