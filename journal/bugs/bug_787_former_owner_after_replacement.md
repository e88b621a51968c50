# Bug 787 (open): an owner that has left cannot fetch its part after a later replacement

**Found by** an independent test of the share replicas, by a model. The shares are intact, and the remaining owners get their parts.

**Cause.** By reading: a former member follows the log only up to its last batch, so it never learns of the replacement. It keeps asking the replaced party, and the other parties refuse a node that has not switched. Former recipients of answers have the same limit.

**Fix.** None yet. A former member must learn the replacement and the successor's keys without the later entries.

**Test.** `kept_outputs.part_of_departed_owner_after_replacement`, which is expected to fail.
