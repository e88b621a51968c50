#include "server/coordinator/delivery_commit.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "runtime/timeouts.h"
#include "server/coordinator/delivery_dates.h"
#include "server/coordinator/logged_catalog.h"

namespace tercet {
namespace {

// Whether this organization has added a snapshot of one of the delivery's tables after `log_index`.
bool HasLaterSnapshot(const CoordinatorContext& context, const DeliveryRecord& delivery, uint64_t log_index) {
  return context.log.ReadState([&](const LogState& state) {
    return std::ranges::any_of(std::views::values(state.GetSnapshots()), [&](const LoggedSnapshot& snapshot) {
      return snapshot.log_index > log_index && snapshot.owner == context.organization &&
             std::ranges::count(delivery.snapshots, snapshot.record->table, &SnapshotRecord::table) > 0;
    });
  });
}

}  // namespace

DeliveryCommitter::DeliveryCommitter(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                     const DeliveryTracker& tracker, const DeliveryRequest& request)
    : context_(context),
      replicas_(replicas),
      tracker_(tracker),
      request_(request),
      attempt_index_(context.log.GetIndex()) {}

bool DeliveryCommitter::IsConflict(const SnapshotImport& entry, const LoggedSnapshot& snapshot) const {
  const SnapshotRecord& record = *snapshot.record;
  if (snapshot.owner != context_.organization || record.table != entry.table) return false;
  const std::string request_id = record.snapshot_id.substr(0, record.snapshot_id.rfind('.'));
  if (request_id == entry.request_id) return true;
  if (entry.KeepsRows() && snapshot.log_index > attempt_index_) return true;
  // An append removes no row of its base, and a full load none of another date.
  if (entry.is_append || (!entry.KeepsRows() && !entry.business_date.empty() &&
                          !record.business_date.empty() && entry.business_date != record.business_date))
    return false;
  const auto start_time = tracker_.FindStartTime(request_id);
  return start_time ? start_time > tracker_.FindStartTime(entry.request_id)
                    : snapshot.log_index > request_.start_index;
}

void DeliveryCommitter::CheckPosition() const {
  for (const SnapshotImport& entry : request_.imports) {
    context_.log.ReadState([&](const LogState& state) {
      for (const auto& [version, snapshot] : std::views::reverse(state.GetSnapshots())) {
        if (entry.is_dry_run || !IsConflict(entry, snapshot)) continue;
        throw UserError(fmt::format(
            "snapshot {} of table {} was added at the same time; add this one again if it is newer", version,
            entry.table));
      }
    });
    const std::optional<LoggedSnapshot> latest =
        FindLatestSnapshot(context_, entry.table, context_.organization);
    if (!latest || latest->record->IsPublic() || entry.business_date.empty() ||
        entry.business_date >= latest->record->business_date ||
        replicas_.GetHealth().lost_snapshot_ids.contains(latest->record->snapshot_id))
      continue;
    CheckEarlierDate(entry, latest->record->business_date, replicas_.LoadList(*latest).history);
  }
}

void DeliveryCommitter::CommitDelivery(DeliveryRecord delivery, DeliveryTracker::Attempt& attempt) const {
  const std::chrono::milliseconds timeout =
      std::max<std::chrono::milliseconds>(std::chrono::milliseconds(request_.timeout_ms), kLogTimeout);
  const auto call_log = [&](const auto& function) {
    try {
      function();
    } catch (const EnvironmentError& error) {
      if (attempt.GetStopToken().stop_requested()) throw;
      throw EnvironmentError(fmt::format("{}{} s, {}", kStallMessage,
                                         std::chrono::ceil<std::chrono::seconds>(timeout).count(),
                                         error.what()));
    }
  };
  while (true) {
    // A statement cannot be withdrawn, so none is proposed to a log that is known to be unavailable.
    call_log([&] { context_.log.CatchUp(timeout); });
    attempt.WaitForClient();
    const uint64_t checked_index = context_.log.GetIndex();
    CheckPosition();
    for (SnapshotRecord& record : delivery.snapshots) record.base_index = checked_index;
    try {
      call_log([&] { context_.log.CommitRecord(delivery, timeout); });
      return;
    } catch (const UserError&) {
      if (!HasLaterSnapshot(context_, delivery, checked_index)) throw;
    }
  }
}

}  // namespace tercet
