// A computing party's shares at one of its workers. feedback/KEY/OWNER.value holds one recipient's rows of
// one partition (format: docs/feedback.md), and outputs/KEY.value a replica of the coordinator's file.
//
// A file that is corrupt, unreadable or of another partition stays until an intact one replaces it. It is not
// counted from the read that fails to the next that succeeds.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/feedback/protocol.h"

namespace tercet {

// Thread-safe. Methods throw UserError if a key is no identifier.
class ShareFiles {
 public:
  // `role` is that of FindShareRole.
  ShareFiles(std::filesystem::path state_directory, int role, std::chrono::milliseconds scrub_interval);

  // PartShares::tag for the files of `key`.
  std::string MakeTag(const std::string& key) const;
  // Atomic, and durable on return. Throws EnvironmentError.
  void WriteValue(const PartRequest& file, std::string_view value);
  // std::nullopt if the file is missing or damaged. Throws EnvironmentError if it is unreadable.
  std::optional<std::string> ReadValue(const PartRequest& file);
  // Whether ReadValue returns a value.
  bool VerifyFile(const PartRequest& file);
  // As kVerifyShares.
  std::string VerifyNextKeys(const std::string& previous_key);

  // std::nullopt if `key` has no file, not even a damaged one.
  std::optional<size_t> CountFiles(const std::string& key) const;
  // By key. Also verifies one partition and one output in each `scrub_interval`.
  std::map<std::string, size_t> CountAllFiles();
  void RemoveKey(const std::string& key);

 private:
  std::filesystem::path GetDirectory(const std::string& key) const;
  // Sorted, as ListOutputKeys is. A directory that cannot be listed counts as empty.
  std::vector<std::string> ListPartitionKeys() const;
  std::vector<std::string> ListOutputKeys() const;
  // The PartRequest::owner of each file of a listed key.
  std::vector<std::string> ListOwners(const std::string& key) const;
  void VerifyKey(const std::string& key);
  void SetDamaged(const PartRequest& file, bool is_damaged);

  const std::filesystem::path state_directory_;
  const int role_;
  const std::chrono::milliseconds scrub_interval_;
  mutable std::mutex mutex_;
  std::set<std::pair<std::string, std::string>> damaged_files_;  // key, owner
  size_t scrub_index_;  // starts at random, so that frequent restarts leave no file unread
  std::chrono::steady_clock::time_point next_scrub_time_;
};

}  // namespace tercet
