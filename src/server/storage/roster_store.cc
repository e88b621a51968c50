#include "server/storage/roster_store.h"

#include <spdlog/spdlog.h>

#include "common/error.h"

namespace tercet {
namespace {

constexpr const char* kKey = "version1";

}  // namespace

RosterStore::RosterStore(const std::filesystem::path& state_directory, FileSystem& file_system)
    : store_(state_directory / "worker_roster", file_system) {
  try {
    if (const auto text = store_.ReadValue(kKey))
      roster_ = stored_roster_ = nlohmann::json::parse(*text).get<WorkerRoster>();
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=worker_roster_unreadable cause={:?}", error.what());
  }
}

WorkerRoster RosterStore::MergeRoster(const WorkerRoster& other) {
  std::unique_lock lock(mutex_);
  for (const auto& [name, entry] : other) {
    RosterEntry& own = roster_.try_emplace(name, entry).first->second;
    if (entry.generation > own.generation) own = entry;
  }
  WorkerRoster merged = roster_;
  lock.unlock();
  try {
    SyncRoster();
  } catch (const EnvironmentError& error) {
    spdlog::debug("event=worker_roster_not_stored cause={:?}", error.what());
  }
  return merged;
}

void RosterStore::SyncRoster() {
  const std::scoped_lock lock(mutex_);
  if (roster_ == stored_roster_) return;
  store_.WriteValue(kKey, nlohmann::json(roster_).dump());
  stored_roster_ = roster_;
}

}  // namespace tercet
