# Bug 286: `--replace` of another DATE column passed the check of bug 217

**Found by** an independent test of delivery histories, by a model. Later nights had 311 instead of 5310, without a warning.

**Cause.** Tercet does not know which column holds the business date.

**Fix.** If a replacement stands in for a missing correction and the table has several date columns, the command warns and names the date. A refusal would leave such a table no way to add the correction.

**Tests.** `replacement_of_other_column`.

**Cost.** None.
