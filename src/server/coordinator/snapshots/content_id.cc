#include "server/coordinator/snapshots/content_id.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <ranges>

#include "common/crypto.h"
#include "common/error.h"

namespace tercet {
namespace {

constexpr size_t kKeyBytes = 32;
constexpr size_t kIdDigitCount = 32;

std::optional<LoggedSnapshot> FindLatestPrivateSnapshot(const CoordinatorContext& context,
                                                        const std::string& table) {
  return context.log.ReadState([&](const LogState& state) -> std::optional<LoggedSnapshot> {
    for (const auto& [version, snapshot] : std::views::reverse(state.GetSnapshots())) {
      if (snapshot.owner == context.organization && snapshot.record->table == table && !snapshot.is_dropped &&
          !snapshot.record->IsPublic())
        return snapshot;
    }
    return std::nullopt;
  });
}

std::string LoadOrCreateOwnKey(const CoordinatorContext& context) {
  static std::mutex mutex;  // the tables of a delivery are imported in parallel
  const std::scoped_lock lock(mutex);
  ChecksummedStore store(context.state_directory / "content_key", context.file_system);
  if (const std::optional<std::string> key = store.ReadRestorableValue("key")) return *key;
  std::string key = EncodeHex(GenerateRandomBytes(kKeyBytes));
  store.WriteValue("key", key);
  return key;
}

}  // namespace

std::string LoadContentKey(const CoordinatorContext& context, SnapshotReplicas& replicas,
                           const std::string& table) {
  if (const std::optional<LoggedSnapshot> snapshot = FindLatestPrivateSnapshot(context, table)) {
    try {
      if (std::string key = replicas.LoadList(*snapshot).content_key; !key.empty()) return key;
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=content_key_unavailable table={} cause={:?}", table, error.what());
    }
  }
  return LoadOrCreateOwnKey(context);
}

std::string ComputeContentId(const StoredList& list) {
  const uint64_t row_count = CountSnapshotRows(list.snapshot);
  if (row_count == 0) return "";
  // A truncated digest cannot be extended.
  return ComputeSha256Hex(
             fmt::format("{} {} {} {}", list.content_key, list.snapshot.table, row_count, list.row_hash))
      .substr(0, kIdDigitCount);
}

}  // namespace tercet
