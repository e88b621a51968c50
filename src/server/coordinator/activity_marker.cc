#include "server/coordinator/activity_marker.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "common/error.h"

namespace tercet {
namespace {

const std::string kDirectoryName = "activity";
const std::string kMarkerKey = "version1";

// The creation time, or the inode number on a file system without one. Empty if the file is missing.
std::string ReadFileIdentity(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return "";
  if ((status.stx_mask & STATX_BTIME) == 0) return std::to_string(status.stx_ino);
  return fmt::format("{}.{:09}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

}  // namespace

ActivityMarker::ActivityMarker(const std::filesystem::path& state_directory)
    : ledger_path_(state_directory / "egress.ledger"), store_(state_directory / kDirectoryName) {}

std::optional<uint64_t> ActivityMarker::FindCopiedIndex() const {
  const std::optional<std::string> text = store_.ReadRestorableValue(kMarkerKey);
  if (!text) return std::nullopt;
  const nlohmann::json marker = nlohmann::json::parse(*text);
  if (marker.value("ledger_identity", "") == ReadFileIdentity(ledger_path_)) return std::nullopt;
  return marker.at("last_log_index").get<uint64_t>();
}

void ActivityMarker::SetActive(uint64_t last_log_index) {
  may_be_active_ = true;
  store_.WriteValue(kMarkerKey, nlohmann::json{{"last_log_index", last_log_index},
                                               {"ledger_identity", ReadFileIdentity(ledger_path_)}}
                                    .dump());
}

void ActivityMarker::SetInactive() {
  try {
    if (may_be_active_) store_.RemoveValue(kMarkerKey);
    may_be_active_ = false;
  } catch (const EnvironmentError& error) {
    spdlog::debug("event=activity_marker_not_removed cause={:?}", error.what());
  }
}

}  // namespace tercet
