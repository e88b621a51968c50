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
const std::string kReferenceKey = "reference";  // empty, and written once

// All fields are 0 if the file is missing.
struct statx ReadFileStatus(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_CTIME | STATX_BTIME, &status) != 0) return {};
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return status;
}

}  // namespace

ActivityMarker::ActivityMarker(const std::filesystem::path& state_directory)
    : state_directory_(state_directory), store_(state_directory / kDirectoryName) {}

// A restore that skips unchanged files, as rsync does, still creates a new ledger file.
std::string ActivityMarker::ReadFileTimes() const {
  const statx_timestamp change_time =
      ReadFileStatus(state_directory_ / kDirectoryName / (kReferenceKey + ".value")).stx_ctime;
  const statx_timestamp birth_time = ReadFileStatus(state_directory_ / "egress.ledger").stx_btime;
  return fmt::format("{}.{:09} {}.{:09}", change_time.tv_sec, change_time.tv_nsec, birth_time.tv_sec,
                     birth_time.tv_nsec);
}

std::optional<uint64_t> ActivityMarker::FindCopiedIndex() const {
  const std::optional<std::string> text = store_.ReadRestorableValue(kMarkerKey);
  if (!text) return std::nullopt;
  const nlohmann::json marker = nlohmann::json::parse(*text);
  if (marker.at("file_times") == ReadFileTimes()) return std::nullopt;
  return marker.at("last_log_index").get<uint64_t>();
}

void ActivityMarker::SetActive(uint64_t last_log_index) {
  may_be_active_ = true;
  if (!store_.ReadRestorableValue(kReferenceKey)) store_.WriteValue(kReferenceKey, "");
  store_.WriteValue(
      kMarkerKey, nlohmann::json{{"last_log_index", last_log_index}, {"file_times", ReadFileTimes()}}.dump());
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
