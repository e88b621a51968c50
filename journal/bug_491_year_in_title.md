# Bug 491: the title `Year,2025,,` directly above a CSV header was refused as a row

- **Found by** an independent test of input files, by a model.
- **Symptom.** The file was refused if its second column is a number. `c6e175e` read it.
- **Cause.** A label with one number was a title only above a blank line.
- **Fix.** A label of a year, month or period, followed by a year or year and month and then only empty fields, is a title.
- **Open.** Other labels, as in `Branch,12,,`, still need the blank line. They differ from the row `Ann,12,,` only in their word.
- **Tests.** `CsvConversionTest.SkipsAYearInATitle`, `padded_csv_lines.year_above_header`; `other_label_above_header`, expected to fail.
- **Cost.** A real row of exactly that form above the header is skipped.
