#include "server/coordinator/batch_suspension.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/coordinator/batch_queue.h"

namespace tercet {
namespace {

// A stall, or its end, counts once it has lasted this long.
constexpr std::chrono::seconds kMinStateDuration{3};
// A batch with checkpoints keeps them for as long again as it had run, up to this limit.
constexpr std::chrono::minutes kMaxRetentionDuration{30};

Suspensions ListSuspensions(const std::vector<LoggedBatch>& batches) {
  Suspensions suspensions;
  for (const LoggedBatch& batch : batches) {
    if (batch.suspension) suspensions[batch.record->batch_id] = *batch.suspension;
  }
  return suspensions;
}

class SuspensionPlanner {
 public:
  SuspensionPlanner(const std::vector<LoggedBatch>& batches,
                    const std::map<std::string, std::string>& awaited_organizations,
                    const Federation& federation, const std::set<uint64_t>& large_public_versions)
      : batches_(batches),
        awaited_organizations_(awaited_organizations),
        federation_(federation),
        large_public_versions_(large_public_versions) {
    for (const LoggedBatch& batch : batches)
      needs_[batch.record->batch_id] = GetNeeds(*batch.record, federation, large_public_versions);
  }

  // Returns whether it has removed any of `suspensions`.
  bool ResumeBatches(Suspensions& suspensions) const {
    return std::erase_if(suspensions, [&](const auto& entry) {
             return entry.second.is_probe ? !awaited_organizations_.contains(entry.first)
                                          : !FindSharedStall(entry.first);
           }) > 0;
  }

  Suspensions SuspendBatches(const Suspensions& current) const {
    const std::set<std::string> running_ids = ListRunningIds(current);
    Suspensions suspensions = current;
    std::vector<std::string> stalled_ids;
    for (const LoggedBatch& batch : batches_) {
      const std::string& batch_id = batch.record->batch_id;
      if (batch.suspension) continue;
      if (awaited_organizations_.contains(batch_id)) {
        suspensions[batch_id] = {awaited_organizations_.at(batch_id)};
        stalled_ids.push_back(batch_id);
      } else if (const auto organization = FindSharedStall(batch_id);
                 organization && !running_ids.contains(batch_id)) {
        suspensions[batch_id] = {*organization};  // it would take the freed resources, and stall too
      }
    }
    std::set<std::string> unblocked_ids;
    std::ranges::set_difference(ListRunningIds(suspensions), running_ids,
                                std::inserter(unblocked_ids, unblocked_ids.end()));
    if (unblocked_ids.empty()) return current;
    // The stalled batches that block none of these keep running, the earliest ones first.
    for (const std::string& batch_id : stalled_ids) {
      Suspension suspension = suspensions.extract(batch_id).mapped();
      if (std::ranges::includes(ListRunningIds(suspensions), unblocked_ids)) continue;
      suspension.is_probe = std::ranges::none_of(suspensions, [&](const auto& entry) {
        return entry.second.is_probe && needs_.at(batch_id).Includes(needs_.at(entry.first));
      });
      suspensions[batch_id] = std::move(suspension);
    }
    return suspensions;
  }

 private:
  // The awaited organization of a stalled batch whose stall would stall `batch_id` too.
  std::optional<std::string> FindSharedStall(const std::string& batch_id) const {
    for (const auto& [stalled_id, organization] : awaited_organizations_) {
      if (needs_.at(batch_id).Includes(needs_.at(stalled_id))) return organization;
    }
    return std::nullopt;
  }

  std::set<std::string> ListRunningIds(const Suspensions& suspensions) const {
    std::vector<const BatchRecord*> records;
    for (const LoggedBatch& batch : batches_) {
      if (!suspensions.contains(batch.record->batch_id)) records.push_back(batch.record.get());
    }
    const std::vector<size_t> positions = ListQueuePositions(records, federation_, large_public_versions_);
    std::set<std::string> batch_ids;
    for (size_t index = 0; index < records.size(); ++index) {
      if (positions[index] == 0) batch_ids.insert(records[index]->batch_id);
    }
    return batch_ids;
  }

  const std::vector<LoggedBatch>& batches_;
  const std::map<std::string, std::string>& awaited_organizations_;
  const Federation& federation_;
  const std::set<uint64_t>& large_public_versions_;
  std::map<std::string, BatchNeeds> needs_;  // by batch ID
};

}  // namespace

Suspensions ChooseSuspensions(const std::vector<LoggedBatch>& batches,
                              const std::map<std::string, std::string>& awaited_organizations,
                              const Federation& federation, const std::set<uint64_t>& large_public_versions) {
  if (awaited_organizations.empty()) return {};
  const SuspensionPlanner planner(batches, awaited_organizations, federation, large_public_versions);
  Suspensions suspensions = ListSuspensions(batches);
  // A resumption changes the order of `batches`, so further suspensions wait for the next call.
  return planner.ResumeBatches(suspensions) ? suspensions : planner.SuspendBatches(suspensions);
}

std::optional<std::string> BatchSuspender::FindAwaitedOrganization(const LoggedBatch& batch) {
  const std::optional<BatchProgress> progress = context_.runtime.GetProgress(batch.record->batch_id);
  if (batch.suspension ? !batch.suspension->is_probe : !progress) return std::nullopt;
  const Clock::time_point now = Clock::now();
  // The batch may have run since its acceptance, under an earlier process.
  const std::chrono::seconds earlier_duration(std::max<int64_t>(0, start_unix_time_ - batch.unix_time));
  Observation& observation =
      observations_
          .try_emplace({batch.record->batch_id, batch.queue_index}, Observation{now - earlier_duration, now})
          .first->second;
  const bool is_stalled =
      !progress ||
      (batch.suspension ? progress->unavailable_suppliers.contains(batch.suspension->awaited_organization)
                        : !progress->unavailable_suppliers.empty());
  if (std::exchange(observation.is_stalled, is_stalled) != is_stalled) observation.change_time = now;
  Clock::duration timeout = kMinStateDuration;
  if (batch.suspension) {
    if (!is_stalled && now - observation.change_time >= timeout) return std::nullopt;
    return batch.suspension->awaited_organization;
  }
  if (progress->has_checkpoints)
    timeout +=
        std::min<Clock::duration>(observation.change_time - observation.start_time, kMaxRetentionDuration);
  if (!is_stalled || now - observation.change_time < timeout) return std::nullopt;
  return *progress->unavailable_suppliers.begin();
}

void BatchSuspender::UpdateSuspensions() {
  const std::vector<LoggedBatch> batches = context_.log.ReadState(ListQueuedBatches);
  auto earlier_observations = std::exchange(observations_, {});
  std::map<std::string, std::string> awaited_organizations;
  for (const LoggedBatch& batch : batches) {
    observations_.insert(earlier_observations.extract({batch.record->batch_id, batch.queue_index}));
    if (const auto organization = FindAwaitedOrganization(batch))
      awaited_organizations[batch.record->batch_id] = *organization;
  }
  const Suspensions suspensions = ChooseSuspensions(batches, awaited_organizations, context_.federation,
                                                    context_.log.ReadState(ListLargePublicVersions));
  if (suspensions == ListSuspensions(batches)) return;
  context_.log.CommitRecord(SuspensionRecord{suspensions}, kLogTimeout);
  spdlog::info("event=suspensions_changed batch_count={}", suspensions.size());
}

}  // namespace tercet
