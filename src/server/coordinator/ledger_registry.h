// Remembers which egress ledgers this organization has had, so that `tercet audit` notices the absence of one
// (format: docs/log.md).
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "server/coordinator/context.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

// Thread-safe.
class LedgerRegistry {
 public:
  explicit LedgerRegistry(const CoordinatorContext& context);

  // Registers the ledgers of the live workers. Asks known workers once a minute, or now if `asks_all`.
  void UpdateLedgers(bool asks_all);
  // The ledgers that were lost, and those of `unreachable_workers` and of registered workers that are down.
  std::vector<MissingLedger> ListMissingLedgers(const std::vector<std::string>& unreachable_workers) const;

  // RuntimeCoordinator::ListWorkers, and the registered workers that have been silent since this start.
  std::vector<WorkerStatus> ListKnownWorkers() const;

 private:
  struct Ledger {
    std::string id;
    uint64_t last_log_index = 0;  // of the latest batch while its node was live

    bool operator==(const Ledger&) const = default;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Ledger, id, last_log_index)
  };
  struct Content {
    std::map<std::string, Ledger> workers;
    std::map<std::string, uint64_t> losses;  // MissingLedger::last_log_index, by node

    bool operator==(const Content&) const = default;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Content, workers, losses)
  };

  Content LoadContent(uint64_t last_batch_index) const;

  const CoordinatorContext& context_;
  ChecksummedStore store_;
  std::mutex update_mutex_;  // locked before mutex_, which guards content_ and is not held during calls
  mutable std::mutex mutex_;
  std::optional<Content> content_;
  std::optional<Content> stored_content_;
  std::chrono::steady_clock::time_point next_poll_time_;
};

}  // namespace tercet
