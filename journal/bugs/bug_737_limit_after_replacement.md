# Bug 737: an accepted query failed after the replacement of a party

**Found by** an independent test of the documented limits, by a model. An owner that is no longer a party sends more bytes, so the second plan exceeded `limits.max_bytes` by 0.03%.

**Cause.** The compiler applied the limits of admission to every compilation.

**Fix.** While a party is replaced, `CompileBatch` keeps the cheapest plan even above a limit. The child process that screens a text, and the admission of a new batch, apply the limits themselves.

**Tests.** `replanned_batch.costlier_plan_keeps_its_answer`, which before required only the other query's answer.

**Cost.** During a replacement, only the submitter checks the limits. An accepted query can exceed them by what the replacement adds.
