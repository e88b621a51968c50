// The names of an organization's workers. Its coordinator and each worker store a copy, so that a worker
// that is down stays known after the coordinator restarts or loses its disk (format: docs/log.md).
#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>

#include "server/storage/checksummed_store.h"

namespace tercet {

struct RosterEntry {
  uint64_t generation = 0;  // incremented by each change of `is_retired`
  bool is_retired = false;

  bool operator==(const RosterEntry&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RosterEntry, generation, is_retired)

using WorkerRoster = std::map<std::string, RosterEntry>;  // by worker name

// Thread-safe.
class RosterStore {
 public:
  // An unreadable or corrupt file counts as an empty roster, which the other nodes' copies fill.
  explicit RosterStore(const std::filesystem::path& state_directory,
                       FileSystem& file_system = GetSystemFileSystem());

  // Keeps the later generation of each entry, and returns the result. If the disk fails, the result is kept
  // in memory, and the next call writes it again.
  WorkerRoster MergeRoster(const WorkerRoster& other);
  // Throws EnvironmentError unless the roster is durable on return.
  void SyncRoster();

 private:
  ChecksummedStore store_;
  std::mutex mutex_;
  WorkerRoster roster_;
  WorkerRoster stored_roster_;
};

}  // namespace tercet
