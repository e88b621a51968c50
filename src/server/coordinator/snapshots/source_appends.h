// Recognizes the repetition of an append from an external source whose client got no confirmation. The source
// may have changed since, so the hashes of duplicate_files.h do not match.
#pragma once

#include <chrono>
#include <string>

#include "local/snapshot/snapshot_builder.h"
#include "server/api/user_protocol.h"
#include "server/coordinator/snapshots/segment_lists.h"

namespace tercet {

// Durably records that the client of `request_id` has received its confirmation.
void StoreAppendReceipt(const CoordinatorContext& context, const std::string& request_id);

// Removes the source appends that have a receipt.
void RemoveAcknowledgedAppends(const CoordinatorContext& context, DeliveryHistory& history);

// Whether an append of `row_count` rows for `business_date` at `now` may repeat `earlier`, whatever its rows.
bool IsWithinRetryWindow(const SourceAppend& earlier, const std::string& business_date, uint64_t row_count,
                         std::chrono::system_clock::time_point now);

// Throws UserError if `base_history` has an append from the source of `request`, and IsWithinRetryWindow or
// `job_request.base` already has more than a tenth of the rows of the smaller of the two appends.
void CheckSourceAppendIsNew(const SnapshotImport& request, const DeliveryHistory& base_history,
                            const Catalog& catalog, const SnapshotRequest& job_request,
                            const SnapshotJobRunner& run_job);

}  // namespace tercet
