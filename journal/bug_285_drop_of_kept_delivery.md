# Bug 285: a dropped delivery's rows silently stayed in later appends

**Found by** an independent test of delivery histories, by a model. Later nights had 5310 instead of 311, and `snapshot drop` printed no warning.

**Cause.** Snapshots are immutable, and nothing recorded which one an append had kept.

**Fix.** The drop follows the logged bases, and warns with the remedy if the latest snapshot derives from the dropped one. A refusal was rejected, because old versions are also dropped to free space. Appends of earlier releases name no base, and cause no warning.

**Tests.** `drop_of_kept_delivery`.

**Cost.** One more request per `snapshot drop`.
