# Bug 304: a joined calendar's year, month and day gave every row

**Found by** an independent test of the privacy fixes, by a model. **Partly fixed.** `JOIN calendar ON opened = day GROUP BY customer, y, m, d` released all 1,200 loans. So did a series that equals `amount % 251`.

**Cause.** Labels with few values added nothing to the estimate of the groups, and times were exempt from the rule for digits.

**Fix.** A label that a join matches with a hidden column counts like a bucket of that column (`label_counts.cc`). A calendar's labels are refused if they name single days: by the rows of a small public table, by the distinct counts of a large one, and by their number (three, beside a key) for the recipient's table.

**Open.** Without a key, or with two labels, the recipient's private calendar still passes. Its manifest is the same for year, month, day as for year, quarter, month, so a refusal would end ordinary monthly reports. Three joins of a large public calendar, one for each label, pass too.

**Tests.** `calendar_labels.*`, `JoinedLabelsTest`. `private_calendars.year_month_and_day` is expected to fail.

**Cost.** No report of `examples/` or `tests/workloads/` is newly refused. Extremes per key and joined month are, as per key and `month(opened)` before. So are a key and three labels of the recipient's calendar without `ranges` or domains.
