// The public tables that a table's domains refer to.
#pragma once

#include "server/coordinator/snapshot_replicas.h"

namespace tercet {

// Returns a catalog with just those tables, and sets `request.domain_tables`. A record of `pending_records`
// replaces the latest snapshot of its table. Copies the segments of large ones to this organization's
// workers.
CatalogContent LoadDomainTables(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                const std::vector<SnapshotRecord>& pending_records, SnapshotRequest& request);

// One warning for each column whose domain loses a value when `next` replaces `previous`, two snapshots of a
// small public table.
std::vector<std::string> DescribeLostDomainValues(const Federation& federation,
                                                  const SnapshotRecord& previous, const SnapshotRecord& next);

}  // namespace tercet
