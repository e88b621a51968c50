# Bug 829: `purge --keep-last` deleted a report's last answer after a refused batch or a feedback batch

**Found by** an independent test of the operator's tools, by a model. A report's next batch was refused or cancelled as a whole, and another report was released; or the newest batch had only a feedback report. `purge --keep-last 1` then deleted the report's only answer, without a warning.

**Cause.** The fix of bug 671 saw only the batches that can be purged, so it missed the queries of refused, cancelled and unfinished ones. It also counted a feedback report as an answer, although the recipient gets no row of it.

**Fix.** The selection reads all unpurged batches of the recipient. A query's last answer stays if any later batch has that query without an answer, also a batch that is older than the kept ones. Answers and feedback are counted separately; not counting feedback at all was rejected, because a recipient with only feedback reports could then purge nothing. Keeping the last answer of every name was rejected too: each ad hoc query would stay for good.

**Tests.** `purge_retention.*`.

**Cost.** At most one more batch per query without an answer, and COUNT more with feedback.
