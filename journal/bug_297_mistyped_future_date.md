# Bug 297: a mistyped future `--as-of` silently stayed the latest

**Found by** an independent test of delivery histories, by a model.

**Cause.** Deliveries are ordered by date, and no date was compared with the clock.

**Fix.** A delivery warns if it skips ahead to a date after tomorrow, or if such a date supersedes it.

**Tests.** `silent_replacements.mistyped_future_date`.

**Cost.** None.
