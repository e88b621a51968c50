// Recognizes the repetition of an append from an external source whose client got no confirmation. The source
// may have changed since, so the hashes of duplicate_files.h do not match.
#pragma once

#include <string>

#include "local/snapshot/snapshot_builder.h"
#include "server/api/user_protocol.h"
#include "server/coordinator/snapshots/segment_lists.h"

namespace tercet {

// Durably records that the client of `request_id` has received its confirmation.
void StoreAppendReceipt(const CoordinatorContext& context, const std::string& request_id);

// Removes the source appends that have a receipt.
void RemoveAcknowledgedAppends(const CoordinatorContext& context, DeliveryHistory& history);

// Throws UserError if `base_history` has an append from the source of `request`, and `job_request.base`
// already has more than a tenth of the rows of the smaller of the two appends.
void CheckSourceAppendIsNew(const SnapshotImport& request, const DeliveryHistory& base_history,
                            const Catalog& catalog, const SnapshotRequest& job_request,
                            const SnapshotJobRunner& run_job);

}  // namespace tercet
