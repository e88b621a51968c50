# Bug 296: a full load for the last date silently discarded later undated appends

**Found by** an independent test of delivery histories, by a model.

**Cause.** An undated snapshot is ordered under the date that it follows, so a correction of that date supersedes it.

**Fix.** The command warns. A refusal was rejected, because a full load means to replace all rows.

**Tests.** `silent_replacements.correction_after_undated_append`.

**Cost.** None.
