// Tells the log that a delivery has the rows of an earlier one, and so permits no further answer
// (docs/approvals.md). The ID is a keyed hash: without the owner's key it shows nothing but that equality.
#pragma once

#include <string>

#include "server/coordinator/snapshots/snapshot_replicas.h"

namespace tercet {

// The content key in the latest available segment list of this organization's part of `table`, or else the
// one in the coordinator's state directory. Either outlasts the loss of the other. Throws EnvironmentError.
std::string LoadContentKey(const CoordinatorContext& context, SnapshotReplicas& replicas,
                           const std::string& table);

// The SnapshotRecord::content_id of `list`. Empty if it has no rows, since no answer can show one of them.
std::string ComputeContentId(const StoredList& list);

}  // namespace tercet
