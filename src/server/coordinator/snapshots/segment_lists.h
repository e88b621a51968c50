// The segment lists of this organization's snapshots: a copy at the coordinator, and one on every worker.
//
// A worker's copy is pending from before the snapshot's record is proposed until the record has committed.
// No user sees a confirmation before that, so only a pending list may be abandoned if the log lacks it. Any
// other list that the log lacks belongs to an entry that the log has lost.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/coordinator/workers/storage_workers.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

struct SourceAppend {
  std::string request_id;
  std::string business_date;
  uint64_t row_count = 0;
  int64_t unix_seconds = 0;  // by the coordinator's clock, just before the commit
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SourceAppend, request_id, business_date, row_count,
                                                unix_seconds)

// Which deliveries a snapshot's rows come from. Dates are business dates, and empty if they are unknown.
struct DeliveryHistory {
  bool keeps_rows = false;     // of an earlier snapshot, by --append or --replace
  std::string full_load_date;  // of the latest delivery that kept no rows
  std::string append_date;     // of the latest --append since then
  // By SnapshotImport::source_description: its latest append since then, unless that is known to have a
  // receipt.
  std::map<std::string, SourceAppend> source_appends;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DeliveryHistory, keeps_rows, full_load_date, append_date,
                                                source_appends)

struct StoredList {
  Snapshot snapshot;
  DeliveryHistory history;
  bool is_history_inferred = false;    // the list is of a release that stored none
  std::set<std::string> worker_names;  // of the workers that were known when it was stored
  // HashRows of its rows. If it keeps rows of a release that stored none, plus a constant.
  uint64_t row_hash = 0;
};

std::set<std::string> ListSegmentIds(const Snapshot& snapshot);

// Thread-safe.
class SegmentLists {
 public:
  explicit SegmentLists(const CoordinatorContext& context);

  // Syncs the list at those of `workers` that can store it, and at the coordinator. Returns the list's
  // segments that each of those workers has, and that no removal in flight will delete. Throws
  // EnvironmentError if there are fewer than `min_worker_count` such workers.
  std::vector<WorkerInventory> StorePendingList(const std::string& list_id, const StoredList& list,
                                                const std::vector<WorkerAddress>& workers,
                                                size_t min_worker_count);
  // Call it once the lists' records have committed. Throws EnvironmentError if no worker responds.
  void ConfirmLists(const std::set<std::string>& list_ids) const;
  // Gives each worker of `inventories` a confirmed copy of a committed list. Tries all before it throws.
  void RepairList(const std::string& list_id, const std::vector<WorkerInventory>& inventories);

  // Throws EnvironmentError if no reachable node has an intact copy.
  StoredList LoadList(const std::string& list_id) const;

  // Of the coordinator's copies.
  bool HasIntactList(const std::string& list_id) const { return ReadOwnCopy(list_id).has_value(); }
  std::vector<std::string> ListIds() const { return store_.ListKeys(); }
  void RemoveList(const std::string& list_id) { store_.RemoveValue(list_id); }

 private:
  std::optional<std::string> ReadOwnCopy(const std::string& list_id) const;
  std::string ReadListText(const std::string& list_id) const;

  const CoordinatorContext& context_;
  ChecksummedStore store_;
};

}  // namespace tercet
