// Copies the segments of a large public table from its publisher's workers to another organization's.
//
// Only the publisher serves them, and only those of a snapshot that it logged as public, so no other
// organization's record can make a private segment readable. The exception is a replaced computing party,
// whose segments every holder serves, apart from those of the holder's own snapshots. The receiver checks the
// logged hashes.
#pragma once

#include <vector>

#include "server/coordinator/workers/storage_workers.h"

namespace tercet {

// Whether an unfinished batch reads the public `snapshot`, and has its publisher among the absent owners.
bool IsReadWithoutPublisher(const LogState& state, const LoggedSnapshot& snapshot);

class SnapshotReplicas;

// Registers the holder's handler.
void ServePublicSegments(const CoordinatorContext& context, SnapshotReplicas& replicas);

// Stores each segment of another organization's `snapshot` that none of `inventories` has. Returns false if
// the publisher has lost one of them. Throws EnvironmentError while the publisher is unavailable.
bool FetchPublicSegments(const CoordinatorContext& context, const LoggedSnapshot& snapshot,
                         const std::vector<WorkerInventory>& inventories);

}  // namespace tercet
