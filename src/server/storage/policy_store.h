// Which policy a node runs: that of its federation file, or a later one that it got from the log or from its
// coordinator (format: docs/log.md). The configuration directory may be read-only, so this is state.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "catalog/federation.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

// How a running node changes its policy.
struct PolicySource {
  std::string file_policy_hash;  // of the node's federation file
  // Returns at once. The node is then destroyed, and started again with that policy.
  std::function<void(const PolicyDocument&)> request_restart;
};

// Thread-safe.
class PolicyStore {
 public:
  explicit PolicyStore(const std::filesystem::path& state_directory);

  // A policy that this node has run.
  std::optional<PolicyDocument> FindPolicy(const std::string& policy_hash) const;
  // The policy that the node last ran, unless its federation file has changed since.
  std::optional<PolicyDocument> FindCurrentPolicy(const std::string& file_policy_hash) const;
  void SetCurrentPolicy(const std::string& file_policy_hash, const Federation& federation);

 private:
  ChecksummedStore store_;
};

}  // namespace tercet
