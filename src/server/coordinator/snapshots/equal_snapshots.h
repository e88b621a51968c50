// Tells the log that a delivery has the rows of an earlier one, and so hides no change of another input
// (docs/approvals.md). That depends on private rows, so it needs the owner's consent (I2).
#pragma once

#include "server/coordinator/snapshots/snapshot_replicas.h"

namespace tercet {

// Stores a digest of the rows of `record` at the coordinator and its workers, where it outlasts the segment
// list. Sets `record.equal_versions` if a current approval of this organization lists the table in
// `compared_tables`. Requires that the segment list of `record` is stored. Throws EnvironmentError.
void CompareWithEarlierSnapshots(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                 SnapshotRecord& record);

// Sets `record.equal_versions` for the `compared_tables` of its templates, and for all of them under
// --allow-absent: a delivery that precedes the approval must not permit another argument or set of owners.
// Skips the dropped and lost snapshots whose digest no node has. Throws EnvironmentError, also if the
// coordinator lacks the digest of a snapshot of log format 5 or later and no worker responds.
void CompareRetainedSnapshots(const CoordinatorContext& context, SnapshotReplicas& replicas,
                              ApprovalRecord& record);

}  // namespace tercet
