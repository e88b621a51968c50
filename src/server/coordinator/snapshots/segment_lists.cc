#include "server/coordinator/snapshots/segment_lists.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "common/threads.h"

namespace tercet {
namespace {

// Calls `function` for each worker in parallel. Throws one of its EnvironmentErrors if fewer than
// `min_success_count` calls return.
void CallWorkers(const std::vector<WorkerAddress>& workers, size_t min_success_count,
                 const std::function<void(const WorkerAddress&)>& function) {
  std::mutex mutex;
  std::vector<std::string> errors;
  RunInParallel(workers.size(), [&](size_t index) {
    try {
      function(workers[index]);
    } catch (const EnvironmentError& error) {
      const std::scoped_lock lock(mutex);
      errors.emplace_back(error.what());
    }
  });
  if (workers.size() - errors.size() >= min_success_count) return;
  throw EnvironmentError(errors.empty() ? "waiting for a worker to store a segment list" : errors.front());
}

}  // namespace

SegmentLists::SegmentLists(const CoordinatorContext& context)
    : context_(context), store_(context.state_directory / "segment_lists", context.file_system) {}

std::vector<WorkerInventory> SegmentLists::StorePendingList(const std::string& list_id,
                                                            const StoredList& list,
                                                            const std::vector<WorkerAddress>& workers,
                                                            size_t min_worker_count) {
  const nlohmann::json document = {{"snapshot", SerializeSnapshot(list.snapshot)},
                                   {"history", list.history},
                                   {"workers", list.worker_names},
                                   {"row_hash", list.row_hash}};
  const SegmentList request{list_id, document.dump(), /*is_pending=*/true, ListSegmentIds(list.snapshot)};
  std::mutex mutex;
  std::vector<WorkerInventory> inventories;
  CallWorkers(workers, min_worker_count, [&](const WorkerAddress& worker) {
    std::set<std::string> segment_ids = context_.CallWorker(worker, kStoreSegmentList, request);
    const std::scoped_lock lock(mutex);
    inventories.push_back({worker, {.segment_ids = std::move(segment_ids)}});
  });
  // Last, because this copy does not show that it is pending.
  store_.WriteValue(list_id, request.text);
  return inventories;
}

void SegmentLists::ConfirmLists(const std::set<std::string>& list_ids) const {
  if (list_ids.empty()) return;
  CallWorkers(context_.ListLiveWorkers(), 1, [&](const WorkerAddress& worker) {
    context_.CallWorker(worker, kConfirmSegmentLists, list_ids);
  });
}

void SegmentLists::RepairList(const std::string& list_id, const std::vector<WorkerInventory>& inventories) {
  const std::string text = ReadListText(list_id);
  std::vector<WorkerAddress> workers;
  for (const auto& [worker, items] : inventories) {
    if (!items.list_ids.contains(list_id) || items.pending_list_ids.contains(list_id))
      workers.push_back(worker);
  }
  CallWorkers(workers, workers.size(), [&](const WorkerAddress& worker) {
    context_.CallWorker(worker, kConfirmSegmentLists, {list_id});
    context_.CallWorker(worker, kStoreSegmentList, {list_id, text});
  });
  if (!HasIntactList(list_id)) store_.WriteValue(list_id, text);
}

StoredList SegmentLists::LoadList(const std::string& list_id) const {
  const nlohmann::json document = nlohmann::json::parse(ReadListText(list_id));
  StoredList list{.snapshot = ParseSnapshot(document.at("snapshot").get<std::string>()),
                  .is_history_inferred = !document.contains("history"),
                  .worker_names = document.at("workers"),
                  .row_hash = document.value("row_hash", uint64_t{std::hash<std::string>()(list_id)})};
  list.history = document.value("history", DeliveryHistory{.keeps_rows = list.snapshot.append_count > 0});
  return list;
}

std::optional<std::string> SegmentLists::ReadOwnCopy(const std::string& list_id) const {
  try {
    return store_.ReadValue(list_id);
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=segment_list_unreadable cause={:?}", error.what());
    return std::nullopt;
  }
}

std::string SegmentLists::ReadListText(const std::string& list_id) const {
  if (std::optional<std::string> text = ReadOwnCopy(list_id)) return std::move(*text);
  for (const WorkerAddress& worker : context_.ListLiveWorkers()) {
    try {
      return context_.CallWorker(worker, kReadSegmentList, list_id);
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=segment_list_unavailable snapshot={} cause={:?}", list_id, error.what());
    }
  }
  throw EnvironmentError(fmt::format("no running worker of {} has the segment list of snapshot {}",
                                     context_.organization, list_id));
}

std::set<std::string> ListSegmentIds(const Snapshot& snapshot) {
  std::set<std::string> segment_ids;
  for (const Segment& segment : ListSegments(snapshot)) segment_ids.insert(segment.id);
  return segment_ids;
}

}  // namespace tercet
