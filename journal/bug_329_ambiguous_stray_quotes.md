# Bug 329: two stray quotes merge CSV rows if these are adjacent or have only text, or if the file quotes other values

**Found by** a review of the fix of bug 294, by a model. Two of three rows are stored.

**Cause.** The file is valid under RFC 4180, with one value of several lines.

**Open.** The first fix of bug 294 refused the adjacent rows, and with them valid addresses of the same form (bug 327). The bytes do not tell the two apart. The exporter must quote values that contain quotes.

**Tests.** `ambiguous_csv_rows.stray_quotes_in_adjacent_rows`, `ambiguous_csv_rows.stray_quotes_beside_quoted_separator`, expected to fail.
