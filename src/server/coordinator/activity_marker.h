// Tells a state directory that was restored from a backup taken during a batch from one that a crash has
// left. Their contents can be equal, but a new file does not keep the ledger's creation time (format:
// docs/log.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "server/storage/checksummed_store.h"

namespace tercet {

// Not thread-safe.
class ActivityMarker {
 public:
  explicit ActivityMarker(const std::filesystem::path& state_directory);

  // The argument of the last SetActive, if the state directory has been copied since.
  std::optional<uint64_t> FindCopiedIndex() const;
  // Durably notes that the batches up to `last_log_index` may send data. Throws EnvironmentError.
  void SetActive(uint64_t last_log_index);
  // If the disk fails, the next call retries.
  void SetInactive();

 private:
  const std::filesystem::path ledger_path_;
  ChecksummedStore store_;
  bool may_be_active_ = true;
};

}  // namespace tercet
