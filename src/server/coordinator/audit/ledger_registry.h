// Remembers which egress ledgers this organization has had, so that `tercet audit` notices if one is lost,
// rolled back or corrupt (format: docs/log.md).
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "server/coordinator/audit/ledger_marks.h"
#include "server/coordinator/context.h"
#include "server/coordinator/workers/storage_workers.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

class MirrorSender;

// Thread-safe. With a standby, a loss of the coordinator's own ledger is reported at once, but stored only
// once the mirror has had the chance to repair it.
class LedgerRegistry {
 public:
  // `mirror` is null without a standby.
  LedgerRegistry(const CoordinatorContext& context, LedgerMarks& marks, const StorageWorkers& workers,
                 const MirrorSender* mirror);

  // Registers the ledgers of the live workers. Asks known workers every 2 s, when a batch begins or
  // ends, and if `asks_all`.
  void UpdateLedgers(bool asks_all);
  // Looks for losses now. Throws as LedgerMarks::FetchMarks does.
  void CheckLedgers();
  // The ledgers that were lost, and those of `unreachable_workers` and of registered workers that are down.
  // That of a retired worker counts as lost.
  std::vector<MissingLedger> ListMissingLedgers(const std::vector<std::string>& unreachable_workers) const;
  // Grows when a repair changes the rows of the coordinator's ledger, before that can end a loss.
  uint64_t GetRepairCount() const { return repair_count_; }

  // RuntimeCoordinator::ListWorkers, and the registered workers that have been silent since this start.
  // Without the retired ones.
  std::vector<WorkerStatus> ListKnownWorkers() const;

 private:
  struct Ledger {
    std::string id;
    uint64_t last_log_index = 0;  // of the latest batch while its node was live
    std::string last_batch_line;
    uint64_t corrupt_line_count = 0;

    bool operator==(const Ledger&) const = default;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Ledger, id, last_log_index, last_batch_line,
                                                corrupt_line_count)
  };
  struct Content {
    std::map<std::string, Ledger> workers;
    std::map<std::string, uint64_t> losses;  // MissingLedger::last_log_index, by node
    uint64_t corrupt_line_count = 0;         // of the coordinator's ledger

    bool operator==(const Content&) const = default;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Content, workers, losses, corrupt_line_count)
  };

  // These three require update_mutex_. This one returns whether the registry must be loaded again.
  bool ObserveRepairs();
  Content LoadContent(uint64_t last_batch_index);
  void StoreContent(Content content);

  const CoordinatorContext& context_;
  LedgerMarks& marks_;
  const StorageWorkers& workers_;
  const MirrorSender* const mirror_;
  ChecksummedStore store_;
  std::atomic<uint64_t> repair_count_ = 0;
  std::mutex update_mutex_;  // locked before mutex_, which guards content_ and is not held during calls
  mutable std::mutex mutex_;
  std::optional<Content> content_;
  std::optional<Content> loaded_content_;  // as read; std::nullopt if the file is corrupt
  std::optional<Content> stored_content_;
  bool awaits_mirror_ = mirror_ != nullptr;
  bool has_unstored_loss_ = false;  // that the mirror may repair
  bool is_loaded_ = false;
  std::chrono::steady_clock::time_point next_poll_time_;
  std::pair<uint64_t, size_t> polled_batches_;  // the last batch's index, and the number of unfinished ones
};

}  // namespace tercet
