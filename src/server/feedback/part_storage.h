// Serves the ShareFiles of a computing party's worker.
//
// A file leaves the organization only after its coordinator's grant, and only as one component: to the
// organization that it is named after, or, for a repair, to the party that held this component too.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>

#include "server/feedback/protocol.h"
#include "server/feedback/share_files.h"
#include "server/worker/watched_calls.h"

namespace tercet {

// Thread-safe. `transport` and `federation` must outlive it.
class PartStorage {
 public:
  // Registers its handlers.
  PartStorage(Transport& transport, WatchedCalls& watched_calls, const Federation& federation,
              const std::filesystem::path& state_directory, std::chrono::milliseconds scrub_interval);

 private:
  int GetParty(const std::string& organization) const;
  void StorePartition(const PartitionCheckpoints& request);
  void RepairPartition(const PartitionRepair& request);
  // From the first of the sources of `request` that has it.
  std::string FetchFile(const PartitionRepair& request, const PartRequest& part);
  std::map<std::string, size_t> GrantPartition(const PartitionGrant& grant);
  // The component of `part` that this party has in common with `other_party`.
  Message ExtractComponent(const PartRequest& part, int other_party, bool is_repair);

  Transport& transport_;
  const Federation& federation_;
  const std::string organization_;
  ShareFiles files_;
  std::mutex mutex_;
  std::map<std::string, PartitionGrant> grants_;  // by key
};

}  // namespace tercet
