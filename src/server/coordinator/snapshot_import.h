// `snapshot add`, `list` and `drop` at the coordinator. Rows stay on the workers, except a public table's.
#pragma once

#include <vector>

#include "server/coordinator/snapshot_replicas.h"

namespace tercet {

// Validates the files on the workers that have them, stores the segments, and logs the manifest. Throws
// UserError, naming the file as the user did, if the data is invalid; nothing is stored then.
AddedSnapshot AddSnapshot(const CoordinatorContext& context, SnapshotReplicas& replicas,
                          const SnapshotImport& request);
// Every organization's snapshots, dropped ones included, oldest first.
std::vector<SnapshotInfo> ListSnapshots(const CoordinatorContext& context);
void DropSnapshot(const CoordinatorContext& context, uint64_t version);

}  // namespace tercet
