// Follows a node's federation file while the node runs. An edit takes effect only at the next start, but the
// log must tell whether it preceded an adoption.
#pragma once

#include <filesystem>
#include <mutex>
#include <set>
#include <string>

namespace tercet {

// Thread-safe.
class PolicyFile {
 public:
  // `policy_hash` is what the node read from `path` at its start.
  PolicyFile(std::filesystem::path path, const std::string& policy_hash)
      : path_(std::move(path)), policy_hash_(policy_hash), seen_hashes_{policy_hash} {}

  std::filesystem::path GetDirectory() const { return path_.parent_path(); }
  // Of the file's present content, or of its last valid one.
  std::string ReadPolicyHash();
  // Whether the file has had that policy since the node's start.
  bool HasSeenPolicy(const std::string& policy_hash) const;

 private:
  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::string text_;  // of the file and its schema, when they were last parsed
  std::string policy_hash_;
  std::set<std::string> seen_hashes_;
};

}  // namespace tercet
