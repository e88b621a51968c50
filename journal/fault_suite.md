# The fault suite

## Problem

Unit tests stop one component at each durable write, but the promises are about what clients see while several real processes fail at
once. The suite must run hundreds of schedules on machines that have only the package, and its checker must be able to fail.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Reference answers | DuckDB's Python package; a precomputed file; plain Python | Plain Python. Snapshots are added during the run, so the combinations of versions are not known beforehand |
| Which data a query read | Trust the status; derive it from the answer | Both. Each snapshot has new values, so only the pinned versions give the answer. A version whose confirmation was lost may be any unconfirmed one of that owner |
| Lost requests and responses | A proxy that drops them; killing the client | Killing the client at 50% to 100% of the command's last duration. A proxy cannot see message boundaries inside TLS |
| Full disk | A small tmpfs; a file size limit | The limit, set on the running process. A mount needs root. The cost is EFBIG in place of ENOSPC |
| When the next disk may be lost | A fixed delay; an operator's signal | When `tercet doctor` passes, so that the suite also tests whether that signal can be trusted |
| Checker | Assertions in the clients; a separate pass over the history | A separate pass, which can be rerun on a kept history and tested with planted violations |

## What was wrong at first

The first version passed 27 of 27 seeds, which was suspicious, and a review found two gaps. It only listed old snapshots at the end, so a newer
snapshot hid the loss of an older one's segments; now a batch reads each of them. And it chose every fault's organization independently, so
faults on both workers of one owner were rare; now half of the faults of an episode go to one organization.
