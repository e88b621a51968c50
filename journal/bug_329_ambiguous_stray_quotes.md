# Bug 329: two stray quotes merge CSV rows if these are adjacent or have only text, or if the file quotes other values

**Found by** a review of the fix of bug 294, by a model. Two of three rows are stored.

**Cause.** The file is valid under RFC 4180, with one value of several lines.

**Partial fix.** A record that can be read as several rows is refused, whatever else the file quotes below its header, if its quotes enclose four numbers or dates that fit their columns. An address supplies two. A valid file of that form needs `--escape`.

**Open.** With fewer, no fix is possible without refusing valid files. Python's `csv.writer` writes `1,"Via Roma,4\n00184,Roma",5` for one row, and the faulty `1,"Big,5\n2,pipe 12",7` differs from it only in its words and digits. The first fix of bug 294 refused both (bug 327). The exporter must quote values that contain quotes.

**Tests.** `ambiguous_csv_rows.stray_quotes_beside_quoted_separator`, `CsvConversionTest.RefusesQuotesAroundManyValuesOfOtherColumns`. `ambiguous_csv_rows.stray_quotes_in_adjacent_rows` is expected to fail.
