#include "local/snapshot/snapshot.h"

#include <bit>
#include <format>
#include <nlohmann/json.hpp>

#include "catalog/serialization.h"
#include "common/error.h"

namespace tercet {
namespace {

constexpr int kSnapshotVersion = 2;
// Differs only in the clustering hash.
constexpr int kFirstSnapshotVersion = 1;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Segment, id, row_count, byte_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Snapshot, table, manifest, segments, cluster_columns, domain_hashes)

uint64_t CountSnapshotRows(const Snapshot& snapshot) {
  uint64_t row_count = 0;
  for (const Segment& segment : snapshot.segments) row_count += segment.row_count;
  return row_count;
}

std::string SerializeSnapshot(const Snapshot& snapshot) {
  nlohmann::json json = snapshot;
  json["version"] = kSnapshotVersion;
  return json.dump();
}

Snapshot ParseSnapshot(std::string_view text) {
  try {
    const auto json = nlohmann::json::parse(text);
    const bool has_old_hash = json.at("version") == kFirstSnapshotVersion;
    if (json.at("version") != kSnapshotVersion && !has_old_hash) {
      throw EnvironmentError(
          std::format("the snapshot has format version {}, but this build reads version {}",
                      json.at("version").dump(), kSnapshotVersion));
    }
    auto snapshot = json.get<Snapshot>();
    if (has_old_hash) snapshot.cluster_columns.clear();
    if (!std::has_single_bit(snapshot.segments.size())) {
      throw EnvironmentError("the snapshot's segment count is not a power of two");
    }
    return snapshot;
  } catch (const nlohmann::json::exception& error) {
    throw EnvironmentError(std::format("the snapshot's segment list is malformed: {}", error.what()));
  }
}

}  // namespace tercet
