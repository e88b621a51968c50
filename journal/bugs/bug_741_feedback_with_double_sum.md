# Bug 741: a feedback report with the sum of a DOUBLE column was refused

**Found by** an independent test of a supervisor's use, by a model. The refusal's remedy was what the query already did.

**Cause.** An inner join chooses the side whose rows it keeps by cost. With sums of over 2,000 bits it kept the totals' rows, so the result did not lie in the owners' layouts.

**Fix.** In a feedback report, an inner join must keep the side that lies in the owners' layouts.

**Tests.** `wide_feedback_totals.sum_of_double_column`.
