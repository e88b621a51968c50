// Which acknowledged write a coordinator's state directory has reached (format: docs/log.md). The voters'
// record names roles, so only this tells an intact disk from an old or empty one.
#pragma once

#include <filesystem>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>

namespace tercet {

// Identifies a write of an active coordinator. Later writes compare greater.
struct StateVersion {
  uint64_t term = 0;  // 0: the disk is empty, or was written without versions
  uint64_t write_number = 0;

  auto operator<=>(const StateVersion&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StateVersion, term, write_number)

struct DiskState {
  StateVersion version;
  bool is_version_known = false;  // false if its file is corrupt, or the node is of a release without one
  uint64_t ledger_bytes = 0;

  // Whether this disk certainly has writes that `other` lacks.
  bool IsNewerThan(const DiskState& other) const;
  // Whether both certainly have the same writes.
  bool HasSameWrites(const DiskState& other) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskState, version, is_version_known, ledger_bytes)

// Thread-safe. The getters never wait for the disk. A change takes effect also if its write fails with
// EnvironmentError; it overwrites the file in place, so a full disk allows it.
class DiskStateStore {
 public:
  explicit DiskStateStore(const std::filesystem::path& state_directory);

  DiskState GetState() const;
  // Whether the other coordinator's disk was newer when last seen. This coordinator must not serve then.
  bool IsOutdated() const;

  // Requires that the disk has every write up to `version`.
  void StoreVersion(const StateVersion& version);
  // Sets IsOutdated.
  void CompareWithPeer(const DiskState& peer);
  // After a write of the ledger that has no version.
  void RefreshLedgerSize();
  // Truncates the ledger to its size at the last version. A coordinator that loses its term may append some
  // lines without mirroring them, and repeats their counts in each. Throws EnvironmentError.
  void DropUnversionedLedgerLines();

 private:
  void WriteFile();

  const std::filesystem::path path_;
  const std::filesystem::path ledger_path_;
  std::mutex file_mutex_;  // locked before mutex_
  bool is_stored_ = true;
  uint64_t versioned_ledger_bytes_ = 0;
  mutable std::mutex mutex_;
  DiskState state_;
  bool is_outdated_ = false;
};

bool HasStateVersion(const std::filesystem::path& state_directory);

// For a coordinator without voters, whose writes have no versions: makes its disk newer than
// that of an earlier standby, of which a replaced disk has no trace.
void SupersedeFormerStandby(const std::filesystem::path& state_directory);

}  // namespace tercet
