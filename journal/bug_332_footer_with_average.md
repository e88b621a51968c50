# Bug 332: an unlabelled CSV footer with an average beside its sum is stored if another line follows it

**Found by** a review of the fix of bug 301, by a model. The column's sum doubles.

**Cause.** A footer above the last line needs two signs besides the sum. This one has only its empty label.

**Open.** The fix of bug 280 refused it, and with it valid ledgers (bug 301). Recognizing averages was not tried. Label the footer `Total`, which is refused, or omit it.

**Tests.** `ambiguous_csv_rows.footer_with_sum_and_average`, expected to fail.
