#include "server/coordinator/snapshots/source_appends.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "local/snapshot/row_comparison.h"

namespace tercet {
namespace {

// It excludes the next night's append.
constexpr std::chrono::hours kRetryWindow{12};

ChecksummedStore OpenReceiptStore(const CoordinatorContext& context) {
  return ChecksummedStore(context.state_directory / "append_receipts", context.file_system);
}

}  // namespace

void StoreAppendReceipt(const CoordinatorContext& context, const std::string& request_id) {
  OpenReceiptStore(context).WriteValue(request_id, "");
}

void RemoveAcknowledgedAppends(const CoordinatorContext& context, DeliveryHistory& history) {
  std::erase_if(history.source_appends, [&](const auto& entry) {
    return OpenReceiptStore(context).ReadRestorableValue(entry.second.request_id).has_value();
  });
}

bool IsWithinRetryWindow(const SourceAppend& earlier, const std::string& business_date, uint64_t row_count,
                         std::chrono::system_clock::time_point now) {
  return earlier.business_date == business_date && earlier.row_count > 0 && row_count > 0 &&
         now - std::chrono::system_clock::from_time_t(earlier.unix_seconds) < kRetryWindow;
}

void CheckSourceAppendIsNew(const SnapshotImport& request, const DeliveryHistory& base_history,
                            const Catalog& catalog, const SnapshotRequest& job_request,
                            const SnapshotJobRunner& run_job) {
  const auto entry = base_history.source_appends.find(request.source_description);
  // The check of a unique key has refused any repeated row.
  if (entry == base_history.source_appends.end() ||
      !catalog.federation.tables.at(request.table).unique_keys.empty())
    return;
  const SourceAppend& earlier = entry->second;
  if (earlier.business_date != request.business_date && !earlier.business_date.empty() &&
      !request.business_date.empty())
    return;
  uint64_t row_count = 0;
  for (const SourceFile& file : job_request.files) row_count += file.row_count;
  const uint64_t shared_row_count = CountSharedRows(catalog, job_request, run_job);
  if (100 * shared_row_count <= kMaxRecurringRowPercent * std::min(row_count, earlier.row_count)) {
    if (!IsWithinRetryWindow(earlier, request.business_date, row_count, std::chrono::system_clock::now()))
      return;
    throw UserError(
        fmt::format("an append from {} has added {} rows to {} within the last {} hours, although its "
                    "command may have failed, "
                    "so nothing is appended. If this command repeats it, use --replace or a full load to add "
                    "the changes since; "
                    "if all rows are new, state --as-of or --allow-duplicate-files",
                    request.source_description, earlier.row_count, request.table, kRetryWindow.count()));
  }
  throw UserError(fmt::format(
      "{} of the {} rows of {} were already added to {}, so nothing is appended. The previous append from "
      "there "
      "has added {} rows, although its command may have failed. To add the changes since, use --replace or a "
      "full load; if all rows are new, state --allow-duplicate-files",
      shared_row_count, row_count, request.source_description, request.table, earlier.row_count));
}

}  // namespace tercet
